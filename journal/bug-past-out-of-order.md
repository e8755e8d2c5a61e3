# Answers for a past time are wrong

Bug 65. Found by model testers of the clients and of the store.

**How it showed.** After a follower was cut off for a second, `owner --at` named the wrong tenant and `explain --at` gave the wrong verdict. A pool that was added after the tenant's last change was missed. After a million edits of a group's members, `explain --at` timed out for good. It was known that it used today's addresses of hosts and controllers.

**Cause.** A command was dated by its proposer, however long it then waited. A time stood for the tenant's last version, for pools too. A group's past read every change of its members.

**Fix.** The leader stamps each command as it logs it. The history lifts a date that is up to a minute before the last, as two leaders' clocks may differ. Where dates still cross the time asked about, as in 0.3.0's records or after a clock was set back, the answer is `no_history`. A time also covers the operators' changes. Changes to a group itself have a key of their own. Once the state is revised, each change of a host's or a controller's address leaves a record that no trail shows; an answer for an earlier time says that it does not know them.

**Tests.** `TestStampChangesOnlyTheTime`, `TestTheLeaderStampsWhatAFollowerProposes`, `TestATimeIsAnsweredOnlyInTheLogsOrder`, `TestThePastHasThePoolsOfItsTime`, `TestThePastHasTheMachinesOfItsTime`, `TestAGroupsPastReadsNoChangeOfItsMembers`.

**Cost.** The leader copies most commands once more.

**Not taken.** Never letting a date go back would carry one reading from the future into every later record. So a step back of over a minute shows in the trail.
