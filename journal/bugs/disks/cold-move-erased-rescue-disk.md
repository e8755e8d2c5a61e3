# A cold move erased the rescue disk

Found by a model review of the manual's caveats.

**How it showed.** An operator's drain gave a VM in rescue a blank rescue disk. Whatever its owner had saved there from the damaged disk was gone.

**Cause.** A copy took only the VM's own layer and base, and the target made another rescue disk.

**Fix.** The target copies the rescue disk first, in the same way, so a disk that is whole has it. The log needed no change: the target reports a rescue disk with the right id, and claims its room as before.

**Cost.** The guest is off for as much longer as that copy takes. The move no longer needs the rescue image's URL.

**Test.** `TestARescueDiskMovesWithItsVMsOwn`.
