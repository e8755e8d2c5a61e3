# Answers for a past time are wrong

[Bug 65](../../bug-numbers.md). Found by model testers of the clients and of the store.

**How it showed.** After a follower was cut off for a second, `owner --at` named the wrong tenant and `explain --at` gave the wrong verdict. A pool that was added after the tenant's last change was missed. After a million edits of a group's members, `explain --at` timed out for good. It was known that it used today's addresses of hosts and controllers.

**Cause.** A command was dated by its proposer, however long it then waited. A time stood for the tenant's last version, for pools too. A group's past read every change of its members.

**Fix.** The leader stamps each command as it logs it. Where dates cross the time asked about, as in 0.3.0's records or after a clock was set back, the answer is `no_history`. A time also covers the operators' changes. Changes to a group itself have a key of their own. Once the state is revised, each change of a host's or a controller's address leaves a record that no trail shows; an answer for an earlier time says that it does not know them.

**Tests.** `TestStampChangesOnlyTheTime`, `TestTheLeaderStampsWhatAFollowerProposes`, `TestATimeIsAnsweredOnlyInTheLogsOrder`, `TestThePastHasThePoolsOfItsTime`, `TestThePastHasTheMachinesOfItsTime`, `TestAGroupsPastReadsNoChangeOfItsMembers`.

**Cost.** The leader copies most commands once more.

**Still open.** A clock that is set back shows in the trail: `TestKnownAClockThatIsSetBackShowsInTheTrail`.

No dating is both true and in order. Let a clock that is an hour fast date one change, which is then shown. A lone controller cannot tell that from an hour's quiet. Once the clock is right, the next change is either dated before that one, or an hour late. Only to alter the date that was shown avoids both, and the controller does not know which of the two readings was wrong.

**Failed.** Lifting each date to the last, [by up to a minute](small-clock-step.md) or without limit. The trail is then in order, but `--at` answers with the wrong version where it had refused or been right: `TestAFastClockMovesNoLaterDate` and `TestATimeIsAnsweredOnlyInTheLogsOrder` fail.

**Not taken.** Lifting only what `audit` prints would show false dates, for years after one wild reading, which `--at` and `--since` would contradict. The median of the controllers' clocks helps neither a lone controller nor clocks that step together.
