# A relayed host never stops or deletes a VM

Still open. Found by a model tester of the core.

**How it showed.** A host reached only witnesses. A VM there was deleted and ran on, dark. Another was stopped, and passed traffic for as long as the cut lasted.

**Cause.** The list of VMs comes only by a pull, and witnesses relay only datagrams.

**Fix.** None yet.

**Test.** `known-issues/hosts/relayed-host-ignores-vm-changes.py`, which is expected to fail.
