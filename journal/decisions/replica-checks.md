# How replicas check their state

*What this page says of the hash of results is superseded by [repeated-results.md](repeated-results.md).*

**The problem.** [A field that was never saved](../bugs/log/maintenance-not-saved.md) made a restart replay the log to another state, which deleted a disk and undid a revocation. Only tests compared replicas, and they compared saved bytes, from which the field was missing on both sides.

**What was chosen.** There are two checks, and a replica that fails either halts.

1. A snapshot holds a fingerprint of each kind of record, taken from memory by reflection. A load works them out again. This finds a loss before any command meets it, and also one that changes only reads.
2. The state holds a running hash of results and of the edits for hosts. The leader puts its latest in the next entry, or in an empty one if no command is waiting. This finds the rest: an index that loads differently, a field wrongly marked as derived, an order that depends on a map.

**Options that were weighed.** None of these was built.

| option | why not |
| --- | --- |
| Compare digests by vote | A rolling restart makes the majority wrong, and a lone controller has nobody to ask. |
| The running hash alone | A restarted leader with a lost field would give the first results, and the sound replicas would halt. |
| Log the hash as a command | It would use up a version, and each check would call for another. |
| Publish nothing until it is checked | Each barrier would wait for a second commit. Only deletions and [answers to clients](../bugs/log/differing-follower-answered.md) cannot be put right, so only they wait. Hosts reload after a halt. |
| Fingerprint the indexes too | A counter that drifts harmlessly would stop every controller at its next start. The tests compare them instead. |
| Exit, as for a corrupt disk | `status` could then say only that the controller cannot be reached, and the operator would restart the next one. |

**Details that matter.** A new leader logs no check until it has applied an entry of its own term. Otherwise one that differs could log a wrong hash ahead of its own comparison, and halt the sound replicas. Refusals are not hashed, since the next accepted command's version shows them. Nor is a record's wording, so that a patch may mend it.

A third check came later: [replicas compare their records](../bugs/log/differing-replica-never-halted.md), by a vote.

**What is left.** The hash follows its results by one commit. If the leader dies within that time, its successor's results count as first given. No client has been told of either by then, but hosts may have.

**Cost.** An idle cluster syncs one more entry after each command. A save and a load each walk the records once more. A mistake in what is saved now stops a controller even where it would have done no harm.

**Tests.** `TestCaughtByTheController` runs two mutants as real processes, alone and as one of three, and takes the manual's way back. Package `replica` has the rest, in `checks_test.go`.
