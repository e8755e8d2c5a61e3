# The move of a VM that had crashed was called a failure

Found by `TestAGuestIsTypedAtAndRescued`. No release has it.

**How it showed.** `vm move --cold` moved the VM, and answered `vm_failed` with the old crash.

**Cause.** A crash now outlives a move. While the move waited for its rollout, that report counted as its trouble, though the move had asked for no running guest.

**Fix.** A crash is no trouble for a write that wants the VM off. That costs nothing.

**Test.** `TestTheMoveOfAVMThatHadCrashedSucceeds`.
