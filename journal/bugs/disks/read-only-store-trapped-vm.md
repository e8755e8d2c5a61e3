# A move off a read-only store stayed `recalling`

Found by a model tester of moves.

**How it showed.** The live move failed, and no later move, forced or not, could take the disk away.

**Cause.** Only the source's verdict ends a handover, and the source could not store that the guest had stayed. The failure was not reported either.

**Fix.** Only a verdict that gives the guest up must be durable. If the other cannot be stored, the agent keeps it in memory. One that forgets it could give the guest up only by storing that, and is told of the recall as it starts. A failure to take a disk back is reported on its VM.

**Test.** `TestAStoreThatCannotBeWrittenStillKeepsItsGuest` in `qemu`.
