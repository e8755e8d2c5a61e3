# A leader that differs halts the cluster

Found by a model tester, who flipped a bit of a rule in the leader's memory and then revoked the rule (`differing-leader-halts-cluster`). It is narrower now, and still open.

**How it showed.** The client got a false 404. Both sound followers halted, and after restarts all three did.

**Cause.** The results that were given first count, and the leader gives them. Its check stays in the log, where no sound replay can match it.

**What was done.** [The comparison of records](differing-replica-never-halted.md) halts such a leader alone, unless a command meets the record within the 15 s before it. For that case the manual now says which controller to salvage. We followed it on real processes, and the restored cluster had every change, the refused revocation included.

**Why it stays.** We weighed three fixes, and built the last.

- Overrule a check that all voters reject alike. The log then looks just as it does after a rolling restart into a bug of loading, where the check is right and going on has deleted a disk.
- Overrule it only by voters that have not loaded since the leader did. Their verdict must be logged by controllers that have halted, and a replay must read past a failed check to find it. Both are changes to consensus.
- Answer only once most voters have repeated the result. A prototype asked them by a roll call. In the case, its client got a 503 in place of the false 404, but the sound followers still halted, and restarts did not bring the cluster back. On a loaded machine, the median of 20 reads went from 2.6 ms to 7.1 ms. With one follower frozen, a read took 2 s in place of 2.3 ms, since a roll call waits for everyone. It was not merged. The verdicts would have to come with the answers to heartbeats, which is a change to consensus too.

**Test.** `TestKnownALeaderThatDiffersHaltsSoundReplicas`.
