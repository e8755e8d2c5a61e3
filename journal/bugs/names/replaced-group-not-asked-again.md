# A replaced group's name failed in a later outage

Found by a model tester who checked the fixes made after 0.4.0, with real packets.

**How it showed.** One change deleted a group and gave its name to another. An outage that began 5 s later made the name give `SERVFAIL`.

**Cause.** Hosts heard nothing of a deleted group, so they did not ask again until the next lookup.

**Fix.** They hear of it as a rename if the same change gives its name to another.

**Cost.** Such a change waits for all of the tenant's hosts.

**Test.** `TestAHostFollowsItsNamesByTheOpsAlone`, since [updates now carry the name](changed-name-failed-in-outage.md).
