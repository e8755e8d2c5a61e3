# Going back to a replaced store rolls back the host's other VMs

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

Found by a model tester of [the fix for a guest that runs on in a replaced store](accept-lost-running-guests-writes.md), as `going-back-rolls-back-neighbours`. It is open.

**How it shows.** A copy is mounted over the store while one guest runs, and is accepted. A second VM then boots from the copy, and syncs writes. To keep the first guest's writes, the operator accepts the replaced store again, as the manual advised. The second VM boots from its older disk, and `status` is healthy. Its later disk is still in the other store.

**Cause.** An acceptance is for a whole store: `acceptDisks` forgets the generations of all the host's disks. It did so before that fix too, which only added the advice.

**Why it stays.** It was found after the code was frozen for 0.5.0, and no fix was tried. One would accept disks one by one, which changes a command of the log. The manual now says what going back costs, and to move the other VMs away first. On real processes, a VM that was so moved kept every write.

**Test.** `TestKnownGoingBackToAStoreTakesItsOlderDisks`.
