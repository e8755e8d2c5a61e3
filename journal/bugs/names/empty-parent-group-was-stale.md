# An empty group's name did not follow the groups beneath it

Found by a model tester of names.

**How it showed.** The empty group `g` still gave `NXDOMAIN` after `p.g` was created, and an empty answer after that was deleted.

**Cause.** Neither change reached the hosts.

**Fix.** Once a tenant uses groups' names, both do. The deletion counts as a revocation, so no barrier holds it.

**Tests.** `TestHostsHearOfADeletedGroupOnlyIfNamesLieAboveIt`, and `TestAHostFollowsItsNamesByTheOpsAlone` for the creation.

**Cost.** For such a tenant, deleting a group whose name has a dot waits for all its hosts.
