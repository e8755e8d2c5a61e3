# Each list of blocks was slower than the last

Found by a model tester of the core, with the case `block-list-stalls-controllers`.

**How it showed.** A tenant with one silent host replaced 9,900 blocks ten times. A neighbour's revocations came to take a second.

**Cause.** A window's blocks were one sorted slice. Lifted blocks stay there until the floor passes them, so each insertion moved all the earlier lists, in the applier and in userspace agents.

**Fix.** The slice is cut into runs of at most 256. Sorting at the next read was rejected, since readers share a table with no lock.

**Cost.** A verdict makes two short binary searches in place of one.

**Left.** A move of the floor that ends a block still goes once through the tenant's others.

**Test.** `TestALongWindowOfBlocksMakesNoInsertionLonger`.
