# A guest ran on a disk that had been replaced

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of the operator's tools.

**How it showed.** A `tar` that put a folder back broke off after the disk, and the guest booted. The operator ran it again. The VM stayed `running` on the unlinked file, and all that it wrote was gone at its next reboot.

**Cause.** Nothing compared the file that QEMU has open with the one in the folder.

**Fix.** Each poll of a guest checks that the folder's disk is the file that QEMU has open. If not, the guest is ended as `crashed`, with that reason.
Another model tester repeated the copy with `cp -r`, which writes in place, and got a disk that was a mix of both. That also replaces the monitor's socket, or with a copy that has none at least rewrites `seed.iso`, so the poll looks at those too.
A third saw a guest boot in the middle of a repeated copy, since a failed start had linked its `base` to a spare. Half a disk now gets no such link.

It also copied a folder over while the agent was down, which left neither a monitor nor a process id, and a QEMU that no stop or delete could end. A QEMU is now found by the lock that it holds.

A `cp` of the disk alone was still not seen, nor one of a running guest's copy while the agent was down. QEMU now inherits an inotify watch of its disk, and never reads it, so the events wait for any agent.
QEMU's own writes are left out (`IN_EXCL_UNLINK`), since it has the disk by a name that has been removed. The guest is ended once another program has both written and closed the file.
A copy from an earlier boot also brings back that boot's number, so the next agent started the guest again at once, on the mixed disk. QEMU now has the number in its environment, and the guest stays `crashed`.

**Tests.** `TestAGuestDoesNotRunOnADiskThatWasReplaced`, `TestAGuestWhoseFolderWasCopiedOverWithNoAgentIsEnded`, `TestACopyOverARunningGuestIsSeenByTheNextAgent`, `TestAGuestRunsOnWhileOnlyItWritesItsDisk`, `TestGuestsUseUpNoWatchesOfTheAgentsUser`.

**Cost.** `/proc` shows the disk as `disk.qcow2.running (deleted)`. What the guest wrote until it is ended goes with the file that the operator replaced, or after a `cp` may be mixed into it, so that copy must be made again.

**What is left.** Only an agent ends a guest. A QEMU that 0.3.0 started has no watch until its next boot, and none can be given to it (`TestKnownAGuestThatAnOldReleaseStartedRunsOnUnderACopy`).
A watch of the agent's own would not do: that QEMU has the disk by its only name, so its writes look like a copy's, and a close alone is rejected below. Making that name a removed one means unlinking the disk of a running guest.

**Rejected.** Going by a close alone: `touch`, or a `qemu-img` that QEMU's lock refuses, would end the guest. Having the kernel kill QEMU at the first write: a file system that hides no write of QEMU's would run no guest. A mark in the disk: a copy has it too.
