# An emptied group's name gave `SERVFAIL` through an outage

Found by a model tester who checked a record of requests against the promises.

**How it showed.** A group in use lost its last member. In a later outage its name gave `SERVFAIL`, and not `NXDOMAIN`.

**Cause.** The host could not tell an empty group from one that had given way to another of its name, so it asked.

**Fix.** It now [hears of every new group](changed-name-failed-in-outage.md), and need not ask. The audit no longer excuses such a failure.

**Test.** `TestAnEmptiedGroupsNameNeedsNoQuestion`.
