# A replica whose records differed never halted

Found by a model tester, who flipped a bit of a block's address in a follower's memory (`differing-replica-never-halts`).

**How it showed.** The follower listed the wrong block, and hosts that loaded from it passed the blocked address. `status` stayed healthy.

**Cause.** Replicas compared only the results of commands, and no command met that record.

**Fix.** Each controller freezes its state after the first command of every 10 s, by the log's own dates, or after 15 s with no such command. Another goroutine fingerprints the copy, and sends 17 bytes to the others. A controller halts if most voters agree on another fingerprint at that version, and hosts then load again. `status` names a difference that no majority settles.

[The checks of results](../../decisions/replica-checks.md) refuse a vote, since a rolling restart can make the majority wrong. That cannot happen here, because every load checks these same fingerprints. Only a state whose results are checked is sampled.

| rejected, on paper | why |
| --- | --- |
| Log the leader's fingerprint, as with results | A flip in the leader would halt every sound controller, for good. A vote halts only a minority. |
| Log a command that picks the version | An idle cluster would write for ever. |
| Keep a hash up to date at each write | It costs the applier, and a flip is no write. |

**Cost.** A fingerprint of 120,000 VMs and 460,000 rules takes 0.34 s and allocates 8 MB, which is 3% of one core. The applier does one more freeze in 10 s.

**What is left.** The record is served until the next sample. Indexes and encoded updates are not covered. One or two voters [need another check](lone-controller-missed-altered-memory.md).

**Tests.** `TestAnIdleControllerWhoseRecordsDifferHalts`, `TestOnlyMostVotersAtOneVersionOutvoteAController` and `TestReplicasSampleTheSameStatesHoweverTheyBatch`. Against false alarms, `TestASaveAndLoadAfterAnyCommandChangesNothing` now compares the fingerprint after every command. The tests of upgrades and the simulation already compare snapshots, which hold the fingerprints.
