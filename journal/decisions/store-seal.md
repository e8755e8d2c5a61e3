# The store is sealed

## The problem

Root could change any file of a store, and the agent tried to tell afterwards what had happened. By 0.5.0 that took a count in each layer's header that rose ten times a second, a process for each guest that synced it, a second name for each running file, a descriptor of each guest's folder, and code that marked copies as old. These were 596 lines.

Four bugs that lose data were still open, and each fix had bred the next. A copy that was noticed had destroyed the disk all the same. The count could [fail a guest's sync](../bugs/disks/failed-sync-paused-idle-guest.md), and it ruled out `O_DIRECT`.
`--accept-store` made the log forget the generation of every disk on the host, so going back to a store for one VM silently rolled back the others.

## The decision

**Prevent the copy.** The store is mounted read-only over itself, on every path of the mount table that leads to it, and is pinned under `/run`. The agent writes through a writable clone of a mount, which has no path. Files that QEMU already has open stay writable, so a store can be sealed under running guests of any release.

A test tries 23 commands (`cp`, `dd`, `mv`, `tar`, `rm`, `truncate`, `ln`, `rsync`, `qemu-img` and others) on running, stopped and power-cut disks, in four layouts of links and mounts. None changes a byte.

**The agent changes folders only while no guest runs.** Every boot has then had its last raise, so generations judge exactly. The first plan allowed a change only at a boot or by a command. That would have broken "mount the right store, and its VMs start by themselves", so the agent also lets go of a folder that the log refuses.

**No generation in the log falls.** `disk accept` has the host raise one copy above the log. The disk boots only once the log has heard that. Otherwise the order could still stand when another old copy appeared.

**After a power cut, two records expose a copy from the unended boot.** The run's link has the file's handle, which [replaced its birth time](../bugs/disks/power-cut-disk-counted-as-old.md). That is exact for a copy by any file tool, however recent, where the count of 0.5.0 missed the last 10 s. A beat in the store and beside it exposes a device that was rolled back by over 5 s.
The inode had been [rejected before](../bugs/disks/copy-of-same-boot-unseen.md), since it misses a write in place and refuses a store that was rightly moved. The seal now prevents the first. The second concerns only a store that is copied between a power cut and the next agent's start. Nothing can tell that copy from an earlier one, and `disk accept` settles it.

## The assumption

The guarantees assume that a store keeps what it has synced, and that nobody lifts its seal to write to a disk or writes to its device from elsewhere.

Take two pasts. In one, a guest syncs A and the power fails. In the other, it syncs A and then B, the power fails, and somebody puts back the blocks that the device had before B. If nothing outside the store was written between A and B, every bit on the host and in the log is the same in both. The first must boot, so the second does too.
To tell them apart, each flush of each guest would have to wait for a second durable record on another device. That is replication, which Palisade does not do. A write past the seal under a running guest is the same case, and it destroys the data whether or not it is seen.

## Options that were rejected

These were rejected by reasoning, and were not built.

| option | why not |
| --- | --- |
| `chattr +i` on the layers | ext4 then refuses writes through open descriptors too, so it would stop the guest. |
| File modes, or another owner | Root ignores them. |
| Sealing only the subfolders | `resize2fs` and `umount` would behave as usual, but it takes five mounts, and `store.json` could still be replaced. |
| A companion process for the beat | The agent's trial already writes every 5 s. Without an agent the host has no lease, so no guest can tell anybody of a write. |
| Reporting the beat to the log | That is a command every 5 s for each host. |
| Refusing new stores on network file systems | `agent join` makes a store on every host, also for a trial cluster in a home folder. A file server counts as "elsewhere" in the assumption instead. |

## What went wrong

- The first version wrote through a clone of the pin alone. The kernel names a file from the root of its mount, so `/proc` and `lsof` showed `/guests/VM/disk.qcow2`. A test rig that found a host's QEMUs by those names no longer killed them at a power cut. The agent now clones the widest mount that holds the store. On a file system of its own, the names still begin at that.
- For the same reason, a library call that resolves links turns the store's path into another. `settings.Write` does, and would have written `store.json` to the machine's root. That was found by reading.
- The audit made a store read-only by a bind mount, which the agent now writes past. It makes the store's folders immutable instead.

## What it costs

Growing the store's file system needs a mount namespace, and unmounting it needs `agent unseal-store`. An operator who makes a store read-only by a bind mount no longer stops the agent. A file that another operating system overwrites in place after a power cut is not noticed, where 0.5.0 noticed it if the copy was over 10 s old.

A host makes two more synced writes every 5 s while guests run. In 0.5.0 each writing guest took ten writes a second, and two syncs in 10 s.

**Tests.** Those in `store/seal_test.go` and `state/fleet_accept_test.go`, `TestNoOldDiskBootsUnlessItIsAccepted` in the simulation of disks, and `TestNoCopyTakesTheDiskOfARealGuestAndAnOldOneBootsOnlyIfItIsAccepted` with real guests.
