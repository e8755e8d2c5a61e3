# A guest ran on a disk that had been replaced

Found by a model tester of the operator's tools.

**How it showed.** A `tar` that put a folder back broke off after the disk, and the guest booted. The operator ran it again. The VM stayed `running` on the unlinked file, and all that it wrote was gone at its next reboot.

**Cause.** Nothing compared the file that QEMU has open with the one in the folder.

**Fix.** Each poll of a guest looks for an unlinked disk among QEMU's files. Such a guest is ended as `crashed`, with that reason.
Another model tester repeated the copy with `cp -r`, which writes in place, and got a disk that was a mix of both. That also replaces the monitor's socket, or with a copy that has none at least rewrites `seed.iso`, so the poll looks at those too.
A third saw a guest boot in the middle of a repeated copy, since a failed start had linked its `base` to a spare. Half a disk now gets no such link.

It also copied a folder over while the agent was down, which left neither a monitor nor a process id, and a QEMU that no stop or delete could end. A QEMU is now found by the lock that it holds.

**Tests.** `TestAGuestDoesNotRunOnADiskThatWasReplaced`, `TestAGuestWhoseFolderWasCopiedOverWithNoAgentIsEnded`.

**Cost.** About 30 reads of `/proc` for each guest, twice a second. What the guest wrote until then goes with the file that the operator replaced, or after a `cp` may be mixed into it, so that copy must be made again. A `cp` of the disk alone is not seen, nor one of a running guest's copy while the agent is down.
