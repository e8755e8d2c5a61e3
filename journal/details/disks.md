# Details of disks

These add to [the manual's page](../../docs/operators/disks.md).

## How it works

Each disk is one copy of a VM's data in one store, and has a record in the log. A disk never changes hosts, and its content is never replaced.
A reset, an import, a snapshot's restore or a move makes another disk, and one command switches the VM to it. So the only copy that may boot is the one that the VM's record names. Ids are random, and no restore or rollback repeats one.

| state | the host | it ends when |
| --- | --- | --- |
| New | It reserves a folder, and boots nothing. The VM may still go to another host. | The host has reported the folder, and there is room and quota. |
| Claimed | It creates the disk in that folder, once. The VM now stays, even if the host is lost. | The host has reported the disk. |
| Ready | It boots the disk, and never creates it again. | The VM is deleted, or switched to another disk. |
| Staged | It fills the disk from another disk, an upload or a snapshot. | The VM is switched to it, or that is called off. |
| Kept | It leaves the disk alone. | The operator deletes it. |
| Deleting | It deletes the disk. | The host says that it is gone. |

The API shows New and Claimed as `new`. A restore of the cluster makes both Ready, so that a disk that was used after the backup is not created again blank. It makes Deleting disks Kept. It forgets Staged ones, and hosts report what is left of them as strays.

**Notes tell a restored log of the switches that it has forgotten.** Once a VM has been switched to another disk, and that disk is whole, hosts sync a *note* of it to `qemu-notes.json`, beside their stores. The disk boots only then.
Every host that has a disk of the VM takes the note. If one is away or cannot write, up to 64 other hosts take it, and the boot waits while most hosts are down and not declared off. A VM's only disk needs no note.
Hosts keep their notes for good. One that has `qemu.noted` and no notes has lost them: it is sent them again, and vouches for no disk in a census until then. After a restore they report those since the backup, and the backup's disk boots unless a later note names a disk that may still exist. A live move's verdict counts as a note.
If `status` says that a host cannot read its notes, put that file back from a copy, or delete it.

**Generations expose old copies.** A disk's id and generation are in the header of its own file. The host raises the generation before each boot and after each stop, and the log keeps the highest that it has heard.
A file that is behind the log, or has another id, does not boot. A store's generation rises whenever one of its disks comes, goes, boots or stops, and whenever an agent starts. That exposes a store that is rolled back, and the copy that lies beneath a missing mount.
The host also notes its generations beside the store, in `qemu-generations.json`, which covers a stop that the log never heard of, and a change of stores that a restore has forgotten.
The log never lowers a disk's generation. For `disk accept`, the host raises the old copy far above it, and boots the disk only once the log has heard that.
An accepted store is put far ahead of the one that it replaces. If it takes no writes, that generation waits in `qemu-accepted.json` until it does.

**The agent keeps to the sealed store.** It pins the store by a second read-only mount under `/run/palisade`, and writes through a clone of a mount, which has no path. So it and its successors reach the store whatever is mounted on `qemu/`.
It turns to another folder only while no guest runs and no disk is being made, and then only when it starts, when a store is accepted, or if the log refuses the one that it has. A folder that the log refuses is not sealed.

**A power cut leaves a boot without its last raise,** so a copy from that boot has the disk's own generation. Two records expose it. The link `run` names the inode that the guest wrote to, which no copy of the file has.
A count in `beat` rises every 5 s while guests run, and is then noted beside the store in `qemu-beat-STORE_ID`. If the store is behind that note, its device has been rolled back, and every disk that was running counts as old. Otherwise the next agent raises those disks' generations.

**The reconciler** (`internal/core/reconcile`) is a pure function from what the log wants and what the host sees to the next action for each VM and disk. The agent carries the actions out, and so does [the simulation](../../docs/contributing/simulation.md#the-simulation-of-disks).

| in `qemu/` | |
| --- | --- |
| `store.json` | The store's id and generation. |
| `guests/VM_ID/` | The disk from which that VM boots, with its console and QEMU's other files. |
| `detached/VM_ID-DISK_ID/` | Any other disk. |
| `images/` | The cache of [images](../../docs/operators/images.md). |
| `trial` | A byte that the agent writes every 5 s, to see that the store takes it. |
| `beat` | The count that rises while guests run. |
| `uploads/` | Files that are being imported. |

A disk's folder has its manifest `disk.json`, and `disk.qcow2` with what the guest has written. Unless the disk was imported, it also has `base`, a hard link to its image. The link `handover` holds the verdict on its last [live move](../../docs/operators/moves.md#a-live-move).
While a guest runs, the link `run` names its file.

## Making and resetting a disk

A disk is made at its VM's first start. If one change creates a VM and stops it, as Terraform does for `stopped = true`, the disk is made at once, and the change waits for that. So it fails if the image or the snapshot cannot be had.

That **erases the disk**, and gives the VM a blank one over its image, on the same host. The VM must be stopped or failed. Its host must be up and have its store, since otherwise the disk may only seem to be missing.

## The seal

The seal is a read-only mount of the store over itself, on `qemu/` and on every other path that leads there. The unit `palisade-seal` makes it early in each boot, and the agent renews it. Without systemd, run `palisade agent seal-store` once the store is mounted.

The same goes for a store that is over a quota of its file system, or fails a write for any other cause. `status` then fails. A file system that has shut itself down cannot be mended under a running guest. In that case, move the VM with `--force`.

## Accepting a store or a disk

The host then takes whatever is in `qemu/` as its store, even an old copy. The store that it replaces is refused from then on, unless you accept that again. A host on which a guest runs, or which is making or receiving a disk, keeps the store that it has, and `status` goes on saying that `qemu/` shows another folder.

This holds for that one disk, and every other copy of it is old from then on. So you can go back to a former store for the sake of one VM, and no other VM is rolled back.

A copy that was taken while its guest ran always counts as old. So does the copy of a disk whose guest lost its power, if no agent had seen the store since. The same command also [settles a disk that a restore has left in doubt](../../docs/operators/operations.md#guests-that-the-backup-lacks).

## After a restore

After [a restore of the cluster](../../docs/operators/operations.md#guests-that-the-backup-lacks), a VM gets back the disk that the backup names, if its host still has it, and any later disk is kept. If the VM has gone on with a later disk, the older does not boot, and the VM is `failed`.
  A guest on a later disk runs until its host rejoins, so the VM may run twice meanwhile, though never on one disk.
