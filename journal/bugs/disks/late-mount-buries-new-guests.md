# Mounting `qemu/` late buried the guests that were made meanwhile

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of the operator's tools. 0.3.0 has it too.

**How it showed.** A host booted without its `qemu/` mount. Its old guests failed, but it took new ones, whose disks went into the bare mount point. Once the operator mounted it, each of those was ended as missing its disk.
The bytes were still beneath the mount, but the message advised discarding the disk.

**Cause.** The driver made whatever folders it lacked. Nothing outside `qemu/` noted that it should be a mount.

**Fix.** An agent that finds `qemu/` to be a mount notes that in `qemu.mounted`, beside it. With the note and no mount it makes no disk. The VM is `failed` with that reason, and starts within 5 s of the mount.
A model tester of guests' disks then copied `qemu/` to the volume instead of moving it. With no mount, the old copies beneath booted, since only a new disk was checked. Now every boot is.

**Tests.** `TestNoDiskIsMadeBeneathAMount` and `TestNoDiskBootsBeneathAMount` in `qemu`.

**Cost.** Placement still picks such a host, so creates fail there until it is mounted or cordoned. An operator who gives up the mount must remove the note. Two more system calls in each pass.

**Limit.** A host on which no agent since 0.3.0 has seen the mount looks like one that has none. `TestKnownAMountThatNoAgentHasSeenHidesNewGuests` shows it.

**Rejected.** A random mark both in `qemu/` and beside it. A copy that was left beneath the mount point has the mark too, and every host whose `qemu/` is wiped or replaced would need a step by hand.
