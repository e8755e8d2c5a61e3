# Disks and stores are records

## The problem

Release 0.3.1 had no command that backed up, restored or moved a disk, so the manual had the operator copy files into the agent's folder, and the driver tried to tell afterwards what had been done.
A VM had eight fields about its disk. A host had six kinds of marker file, two private header extensions, a second copy of every image, and an inotify descriptor that each QEMU inherited. Seven known issues remained, and the simulation ran none of it.

Size was no resource. On a store of 90 MiB, one tenant's `dd` crashed another's guest, `status` stayed healthy, and new VMs were placed there and failed. A VM with an image could land on a host with no QEMU and show as running.

## The decisions

[The details of disks](../details/disks.md) have the design. These are the choices behind it.

**One record for each copy, and not one for each VM's data.** The first plan kept one id through moves, with a generation that rose at each. Two hosts then hold the same id during a move, and every report, order and stray needs a host and a generation beside it.
With an id for each copy, "exactly one copy may boot" is just the VM's field, and reset, import and move are one mechanism. The price is that a move changes the disk's id.

**The generation is in the qcow2 header.** In the manifest it would not travel with `disk.qcow2`, which is the file that people copy. A seal of the file's inode and time was the other option, but a legitimate copy of a whole store changes those, and a crash leaves no seal.
The header is written only while no QEMU has the file, since QEMU may write its own copy of the header back.

Raising it at a guest's end looked harmless, and is not: if clearing away a dead guest raised it, an old copy whose record says "running" would catch up with the log by one at each try. So only an agent that saw that QEMU alive raises it, and only from the value that it saw.

**A store has a generation, and not its file system's id.** On XFS that id follows the device number, and on tmpfs it is random, so a sound store would have been refused after some reboots. It also misses a snapshot that is rolled back.

**Hosts measure images.** The default size of a disk is its image's, which the controllers cannot know: they may have no route to the URL, and should not parse images. A fixed default such as 10 GiB would have changed what `vm create` does.
So the first claim on an image carries its size, and the log may only then refuse the disk or place it elsewhere. Later VMs are judged at once.

**An image is reserved once for each host.** The first version reserved it for every disk, which is simpler. With the test image, of 40 MiB in a file of 17, that took 60 MiB for each disk instead of 43.

**A host offers a share of what its store holds, which is used plus free.** Guests' writes do not change that sum, so it causes no traffic in the log. Other programs' files do, and the host reports it again once it has moved by a thirty-second.

**A discarded disk is kept if its host is away.** An operator discards disks because the host is dead, so its return brings back the only copy. The host may have died just before the drain, so the order also turns into keeping if the lease is lost first.

**QEMU's memory is counted, and watched.** Two full guests of 512 MiB had 1,197 MiB of anonymous memory under emulation, so each QEMU took about 87 MiB of its own. Placement counts 160 MiB, 8 for each CPU and a 128th of the guest's memory, which also covers the caches of a large disk's tables.
`RLIMIT_DATA` counts address space, of which QEMU's thread and coroutine stacks take far more than they touch, and it ends QEMU at the limit. A cgroup for each guest needs delegation, and the test machines have no memory controller in version 2, so it could not have been tested.
The agent therefore reads each QEMU's use twice a second. One that is over its share is first in line for the kernel's killer, and one that takes its allowance twice over is ended. Nothing holds it while the agent is down.

**A drain spreads the largest VMs first, and then searches.** Largest first still fails for 6, 4, 4, 4, 3 and 3 CPUs on two hosts of 12, with either the emptiest or the fullest host first. So a failure is followed by a bounded search, and a refusal says whether one VM or only all together did not fit.

## What went wrong

- Disks of 0.3.1 were to keep their serial as their id. VMs that 0.3.0 created in one change share a serial, so the id also takes in the VM's.
- The migration first ran after the step that stops crashed VMs. That step stores a VM, found no disk, and made it a new one. The replay of recorded logs caught it.
- A mount over a live store ended every guest, since the driver took a folder that it could not find for a dead QEMU. It now keeps to the folder by a descriptor.
- A store's generation first rose only at each start of an agent. A snapshot that was rolled back within one run then passed, was raised, and outranked the true store.
- `disk reset` first asked whether the VM was to be off, and so erased the disk of a guest that had ignored its button. It now needs the host's word that the guest is off.
- What a store holds dipped after each import, since a file system frees a deleted file's blocks seconds later.
- A host with a missing mount would have served its old copies to a move. That was found by reading while moves were added to the simulation, and no seed had reached it.

## The simulation

It ran 12,000 seeds before moves were added, and catches seven mutants. It found no fault in the product. Four seeds failed for faults of its own checker, all about a restore:

- A host that has yet to hear of a restore still runs the VM on a disk of the undone history, so a VM can briefly run twice, though never on one disk.
- Such a host's first boot used up the leave for a blank disk that was given after the restore.
- A backup can name a disk that was made and never booted. The VM then boots that, as it would any older disk, and its later disk is kept.
