# A group's name gave members whose removal was confirmed

Found by the audit before release 0.4.0, and then written into the manual as a limit.

**How it showed.** The controllers failed just after a removal or a quarantine was confirmed. Hosts gave the old members for the whole outage, or lacked a new one.

**Cause.** A change of members waited only for the hosts whose verdicts it altered.

**Fix.** A tenant's first lookup of a group is logged. From that version on, its changes of members concern all its hosts, and no host gives members before it has that version. [The decision](../../decisions/names-without-guesses.md) has the options.

**Tests.** `TestMembersConcernAllHostsOnceAGroupsNameIsUsed` and `TestAGroupGivesNoMemberBeforeItsChangesWaitForTheHostNorInQuarantine`. The audit no longer allows members a second.

**Cost.** Such a tenant's changes of members wake and wait for all its hosts, as its creations do. That was not measured at size. Its first lookup of a group needs a quorum.
