# `status` missed a stuck voter

A model tester of the operator's tools found it, beside [Bug 64](../../bug-numbers.md).

**How it showed.** One follower's disk hung, and `status` said healthy. So the manual's rolling restart went on to a sound voter, and the cluster lost its quorum. `status` then blamed only that one.

**Cause.** Nothing read the roll call's `Behind`. It would not have served: it counted from commit indexes, which advance in memory while the disk hangs, and an idle cluster has nothing to fall behind on.

**Fix.** `status` first sees an entry commit, and then asks each controller how far it has applied, until all have that entry or 1.5 s have passed.
A busy follower needs only to reach that one entry, so it does not flicker. A controller also says whether a write to its log is overdue, and is then named for its disk.

**Tests.** `TestACheckupFindsTheOneMemberThatIsStuckInAnIdleCluster`, `TestStatusNamesOnlyTheControllersAtFault`.

**Cost.** The controllers' greeting has two new fields. With a stuck controller, `status` takes 1.5 s.

**Limit.** A controller of 0.3.0 tells only its commit index, so it shows as behind only once the leader has stopped sending to it.
