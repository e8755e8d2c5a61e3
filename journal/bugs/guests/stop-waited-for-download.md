# A stop waited for the image's download

[Bug 58](../../bug-numbers.md), its first half. Found by a model tester of guests.

**How it showed.** `vm stop` waited for a slow download, and the host then booted the stopped VM.

**Cause.** The agent called off a start only if the VM had left its list.

**Fix.** It calls off any start or stop whose boot number or disk is no longer the one wanted. A guest keeps its deadline for shutting down across such a change, and a paused QEMU is not let go once its start is called off.

**Test.** `TestWhatAnAssignmentDoesToADisk` in `agent`.

**Cost.** None. The download goes on, for the next start.
