# A replaced VM was left behind after a failed successor

Found by a model tester of the change that retires deposed VMs. No release had it.

**How it showed.** The apply that mended a failed successor left the old VM as `retired-ID` in 7 of 16 rounds.

**Cause.** One sweep took the failed VM off its list and began to delete it. The old VM's sweep saw it meanwhile, took it for a successor that had yet to run, and no sweep followed.

**Fix.** A sweep looks again after each deletion.

**Test.** `TestTheOldVMGoesThoughItsFailedSuccessorWasBeingDeleted`.

**Cost.** It takes one more listing. [Other ways](old-vm-stayed-for-unrelated-one.md) to leave a retired VM remained.
