# A restore's review erased the past of floating pools

Found by a test of [the review of pools](restore-reopened-pools.md) on real processes. That fix caused it.

**How it showed.** After a restore, `explain --at` denied an earlier call of a VM to a floating address, which had been allowed.

**Cause.** The suspension and the resumption each dated the pool anew, and did not keep the entry that they ended.

**Fix.** They keep it, as every other change of the network's lists does. That costs two entries for each pool and restore.

**Test.** `TestAReviewLeavesThePastOfFloatingPoolsAlone`.
