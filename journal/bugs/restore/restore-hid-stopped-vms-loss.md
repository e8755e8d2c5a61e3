# After a restore, a stopped VM with no disk looked sound

Found by a model tester of recovery.

**How it showed.** A stopped VM was moved after a backup, and the backup was restored. The VM was `stopped` and in no list of failures, while its only copy was a kept disk "that no VM has".

**Cause.** A host looked at a VM's disk only in order to start it, and the state showed every VM that was wanted off, and was off, as stopped.

**Fix.** A host reports a stopped VM whose disk is missing or unusable as failed, and it is shown, listed and counted so. A command that wants it off still succeeds. A running VM shows such a fault as its reason.

**Cost.** None.

**Tests.** `TestAStoppedVMThatHasLostItsDiskIsFailed`, and a row of `TestDecide`.
