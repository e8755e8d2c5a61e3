# A change of owner took over the operator's copy of a block

Found by a tester who tried to break the provider's fixes for 0.5.0. Release 0.4.0 has it too.

**How it showed.** The tenant and the operator each had one block in `own`. With the tenant's imported, `by = "operator"` wiped the operator's description, and changing it back lifted the operator's block.

**Cause.** The plan refused only those of the next owner's blocks that the resource did not list.

**Fix.** It refuses any. The exception is a set that the resource made, and that its former owner no longer has: an update whose state was lost has moved that already.

**Cost.** If the state of such an update of an imported set is lost, the set must be imported again.

**Test.** `TestAnotherOwnersCopyOfABlockIsNotTakenOver`. `TestAChangeOfOwnerWhoseStateWasLostIsFinished` guards the exception.
