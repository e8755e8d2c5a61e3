# Every controller panics as it becomes leader

[Bug 25](../../bug-numbers.md). Found by a model reviewer of the design.

**How it showed.** A host was enrolled, ran a VM and was removed. After the controllers' next restart, each panicked as it became leader, at every start.

**Cause.** The tracker hears of commands in batches, and a restart replays them 128 at a time. A host that came and went within one batch had a slot
that was never summarised. A barrier of that batch charged the slot, which then seemed to owe an acknowledgement, and the leader looked for its session.

**Fix.** Every slot starts as one that owes nothing, also in a tracker that is made on a ledger with gaps. The log is unchanged, so a cluster that 0.3.0 left in this state starts.

**The same mistake elsewhere.** The time at which a host was declared off was read from the host after the batch. If the batch also removed it, or had it join elsewhere,
its seat counted as off since the replica's start, and a wait for a lease that it had vouched for could end early. That is now an event of its own.

**Tests.** `TestApplyingIsIndependentOfBatching` replays seeded logs at five sizes of batch and through snapshots, and then leads. It panics without the fix.
`TestAHostThatIsDeclaredOffAndRemovedInOneBatchIsDated` covers the second. The simulation now enrols and removes hosts, and ends each seed by replaying its log into a new leader.

**Cost.** None.

**Tried and failed.** The first generator of logs never showed the panic. It needs a barrier that concerns only some of a tenant's hosts, with no wider one after it in the batch.
The simulation's visiting hosts hold no VM, so it alone would still miss this bug.
