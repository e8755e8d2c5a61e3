# A group that was asked for too early stayed absent

Found by a model tester who checked the fixes made after 0.4.0, with real packets.

**How it showed.** A VM asked for a group before it was made. The name still gave `NXDOMAIN` after its first member was confirmed on another host, and on into an outage.

**Cause.** Only the lookup of a group that existed made changes of members wait for all hosts.

**Fix.** The lookup of any group's name does.

**Cost.** A mistyped group's name has the same cost as a real one.

**Test.** `TestAskingForAnAbsentGroupMakesItsFirstMemberConcernAllHosts`.
