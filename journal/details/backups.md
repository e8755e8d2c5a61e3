# Snapshots, recovery, export and import: details

These points are too fine for [the manual's page](../../docs/tenants/backups.md).

## Snapshots

If you give no name, the snapshot is named after the VM and the time.
It outlives the VM, its host and its image, and only its tenant can use it.

| while a snapshot is being taken | |
| --- | --- |
| The VM is started, stopped, rebooted or deleted, or its host goes down. | That goes ahead, and the snapshot fails. |
| The repository is full or down. | The snapshot fails, and says why. The guest notices nothing. |
| The host's agent restarts. | The snapshot begins again, at a later instant. |
| The guest trims its disk. | That frees no room. |
| The VM is moved. | The move waits. To hurry it, delete the snapshot. |
| Its disk is grown, reset or replaced, or another snapshot is asked for. | That is refused with `conflict`. So is a snapshot during a move. |

A failed snapshot stays listed with its cause, until you delete it or take another of that VM. If the host that was taking it is down, the deletion [waits for that host](../../docs/operators/snapshots.md#how-it-works), and says so.

A token that is limited to groups can use the snapshots of VMs that were in no other group while the snapshot was being taken.

## Schedules

Each VM has its own place in the interval, so that the work is spread evenly. `vm create` takes the same flags.

A schedule prunes only when it has just stored a snapshot. It then deletes its own snapshots that are older than the newest `--keep` sound ones, which is 24 by default and 180 at most.
So it never deletes the last good one, nor one that you took by hand, nor one of which a disk is being made.

| a schedule | when |
| --- | --- |
| is *failing* | Two attempts in a row have failed. It keeps trying, after pauses that grow from 10 s to 5 minutes. |
| is *late* | The VM has no sound snapshot from the last one and a half intervals. |
| waits | The disk is being made, moved or replaced, the host is busy with other snapshots, or a restored cluster has yet to hear from every host. |
| rests | The tenant is suspended, or the VM's disk has been discarded. A VM that is only stopped is saved as usual. |

`vm show` says why a schedule is late or failing. So does the operator's `status`. That fails if a host or the repository makes a schedule fail, and only warns of one that is late, at its tenant's quota, or broken off by its guest. The gauge `palisade_snapshot_schedules` counts schedules by state, and raises the alert `PalisadeSnapshotsLate`.

A scheduled snapshot never gets in your way. If you grow, reset or replace the disk meanwhile, or take a snapshot by hand, it is called off and taken again afterwards.

## Restore and recovery

If the restore is interrupted or finds damage, the VM keeps the old one. The host needs room for both, and the disk keeps its size unless the snapshot's is larger.

You cannot delete a snapshot while a restore or a new VM still waits for its data.

In a recovery, each VM comes back on another host with its addresses and groups, and with a disk made of its newest sound snapshot, whether that was scheduled or taken by hand. **It goes on without what it wrote after that.**
The command prints the time to which each VM goes back, and `vm show` and the trail repeat it.

The snapshot turns out to be damaged. The command fails and says so, and the recovery goes on from the one before. Snapshots that are only in doubt are tried, since every byte is checked.

The old host returns. Its copy of the VM passes no packet and adds no snapshot. The host shuts that guest down and [keeps its disk](../../docs/operators/disks.md#kept-disks), so the operator can [export it, or give it back](../../docs/tenants/backups.md#use-a-kept-disk).

A recovery is [a switch of disks](../../docs/operators/disks.md#how-it-works) like any other, so the new disk boots only once hosts have noted it. Its snapshot can be neither pruned nor deleted until the disk is whole.

No VM recovers by itself while a restore or an upgrade of the cluster is held, or while over 5% of the hosts, and more than two, are lost. The wait begins again once that has ended. Hosts that you have drained do not count as lost.
Nor does a VM that is stopped or in rescue, or one whose host has not been back since the cluster was restored. A new leader first gives hosts 30 s to rejoin. You can still recover by hand in all these cases.

## Export and import

For an export, the VM must be stopped. If it is started meanwhile, the export fails, so that a file always shows one instant. It also fails if the disk is deleted, reset or moved away. An export needs no room on the host.

With `--idempotency-key`, a repeat of an import that has been applied gets the same answer, and does not overwrite what the guest has written since. With a key, the whole file is uploaded before any answer, even a refusal.

The imported disk has no backing image, so the guest reads exactly the file's bytes.
If the file's disk is larger than the VM's, the VM's grows to match. If it is smaller, the rest reads as zeros.

The file can have [any form that an image can](../../docs/operators/images.md#forms), and is checked in the same way, except that it need not boot. It is refused as soon as it passes the tenant's quota of disk, or the room that the host has left.

## Layers

The manual of earlier releases had operators copy `disk.qcow2` out of a guest's folder. That file holds only what the guest wrote, and means nothing without its image.

An import never guesses an image. It refuses a layer from 0.3.1 or later if you name no image, and a layer from 0.3.1 if you name the wrong image.

Nothing marks a layer of 0.3.0 or earlier, and a whole disk can be the very same bytes: an uncompressed qcow2 file with holes, as `qemu-img` writes it. Such a file is refused if it lacks its first sector, or has the size and first sector of one of the host's images, and holes for nearly all else of it.

A disk that an import has replaced and kept stays until you delete it or its VM. It holds its room on its host, and counts against the tenant's quota. It may take the tenant past that quota, which then refuses further such imports.

## Transfers

A controller relays the bytes, so clients need no route to hosts. It takes an upload faster over HTTP/1.1, which the Go client uses. It ends a transfer that stands still for a minute. Each second it checks with a quorum that the token still holds, and relays nothing until it can tell.
A read-only token cannot export. A token that is limited to groups can export, import and reset the disks of VMs that are in no other group. To reset a VM that was created from a snapshot, it must be able to use that snapshot too.
