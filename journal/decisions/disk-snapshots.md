# Snapshots of disks

A disk died with its host unless its owner stopped the guest and exported it. Snapshots had to be of one instant of a running guest, send only what has changed,
and stay whole whichever other is deleted, with hosts that can pause and a log that can be restored from a backup. [The manual](../../docs/operators/snapshots.md) has the design that came of it.

## Holding an instant

| option | verdict |
| --- | --- |
| `blockdev-backup` that pushes to the agent | Rejected on paper. Each first write to a cluster waits for the target, so a slow or dead repository, or a paused agent, stalls the guest. |
| The same to a local file, which is then uploaded | Rejected on paper. It needs room for the whole disk, and writes it twice. |
| A `copy-before-write` filter with a scratch file, read over NBD | Chosen. It needs room only for what the guest overwrites ahead of the reader, and `on-cbw-error=break-snapshot` spares the guest if that runs out. |

With a repository that hung for 32 s, a guest went on at its usual 12 rounds of synced writes a second.

**The first version stored the live disk and called it a snapshot.** The test guest counts in two places on its disk. Its restored copy had 169, where the instant lay between 159 and 163.
The first guess was that the filter had not been plugged in, but a trial by hand with one small read gave the old bytes.
The cause is in QEMU 7.2, which Debian 12 ships: `hbitmap_status` says "clean" for a range that begins dirty and ends clean. Upstream has since mended that.
So a read of 1 MiB whose first cluster had been copied came from the live disk. Every checksum matched, since they were taken of the wrong bytes.

Reads are now of one cluster each, sixteen at a time. The same fault makes a discarded range pass for zeros, so QEMU's word on zeros counts only where the scratch file has a hole.
`TestAnInstantStandsWhateverTheGuestWritesOrDiscards` fails without either.

The NBD client is our own, of 230 lines, since it needs block status and talks only to a local QEMU. An empty disk of 2 TiB takes 15 s.

## Finding what has changed

| option | verdict |
| --- | --- |
| QEMU's persistent dirty bitmaps | They worked in an earlier trial, but are lost when QEMU is killed, and would have to follow moves, rescues and imports. A bitmap that is wrong gives a wrong snapshot in silence. |
| Checksums of all the data, against the parent's index | Chosen. There is no state to carry, and a stopped guest needs no QEMU. The price is a read of all the data. |

At first a shared object was only listed. It is now [read back](../bugs/disks/snapshot-shared-rot.md).

A Debian guest's first snapshot stored 262 MiB, and the next, after half a minute of writes, sent 11. If the reading ever matters, a bitmap can be added as a hint, with the same format.

Chunks were first compressed with S2. Its makers have deprecated it, so the format is Snappy. It is worse at long runs: two chunks of little but zeros now take 105 kB, and took under 1 kB.

## Deleting

| option | verdict |
| --- | --- |
| A chain of qcow2 increments | Deleting one means merging it into the next, which rewrites objects. |
| Chunks named by content alone, shared in a tenant | A name that is garbage can come to life again, so a sweep needs a lock. Nothing fences a paused host off a bucket: its `DELETE` can arrive at any time. |
| Names that also hold their writer, shared only from parent to child | Chosen. Garbage stays garbage, so a late sweep is harmless. The price is that two VMs of one image each store it. |

The quota charges each snapshot for all of its data. Charging for what it sent would let a tenant delete the first and keep the data for nothing.

## The library

`minio-go` adds 3.5 MB to a program of 57 MB, and 3.8 MB to the resident memory of any command. The AWS SDK was not measured.

## What else went wrong

- The simulation's ordinary load made 136 snapshots ready in 50 seeds, and only 24 shared anything, so it missed the mutant that sweeps what a restored log has forgotten. Phases that let a series grow raised those to 1,975 and 1,200.
- The host that puts the mark can be the very one that lacks the mount. `status` failed, but that host's snapshots counted as stored. They are now refused until a second host has found the mark, if any has looked and missed it.
- The sweep of a failed snapshot and that of its deletion were one order, so an old failure was reported for a new request.
- SeaweedFS takes small objects 13 s before large ones, and names sockets in `/tmp` by its ports. The tests wait for a large one, and draw their ports.

## What a trial by someone else found

No snapshot was torn or corrupt under writes, discards, kills and pauses. The faults were around them.

- Deleting several at once reported damage. A sweep that had waited for its turn looked for a snapshot that was deleted since. A failure now says which one it misses, and the log ignores it unless that is still kept. If it is, the owner is told which.
- A write that was broken off reached the bucket after its sweep had listed the folder. Waiting for writes within the snapshot would hold its instant, and a stopping agent, for 30 s. So they run on, and hold only the tenant's turn.
- After `set --accept`, lost snapshots were listed as sound, and new ones joined their series.
- With its agent killed, a guest's scratch file took 130 MB of a store of 300 MB, most of it promised to disks. The file now has a name and a lock, and the trimmer empties it once the lock is free. An agent that is frozen keeps its lock, so the lock's length says how much room the file may take: what it has, and half of what is spare. The trimmer marks a larger file by its mode before it empties it, since the agent would otherwise store zeros when it goes on. To wait for a full store would be too late, as guests are paused by then.
- A new name in Terraform deleted a snapshot whose successor was then refused. A check in the plan cannot see a name that is unknown, or a repository that will be down, so no snapshot is replaced at all.

A restore held six chunks of 2 MiB for its writes, and six of the snapshot's, both packed and unpacked. It now holds two of the first, reads them back in blocks, and unpacks one at a time. These are single runs, with an agent that idled at 42 MB:

| the agent's peak, MB | before | after |
| --- | --- | --- |
| One restore | 71 | 58 |
| Two | 102 | 74 |
| Those with three cold moves and two exports | 141 | 97 |

## The rules of deletion

[The manual](../../docs/operators/snapshots.md) leaves out these details of release 0.4.0.

**Deleting.** An object's name holds the version of the one snapshot that wrote it. The log has a host *sweep* a series: delete the objects up to some version that none of a list of snapshots needs.
Any later snapshot writes under a later version, and shares only what a listed one has. So an order is safe however late it is carried out, and there is no lock, and no clock.

| so that | the rule is |
| --- | --- |
| A new snapshot loses nothing that it shares | Its parent stays on the list until it has ended, even if that is deleted. |
| A restore reads a whole snapshot | That cannot be deleted until the disk is made. |
| Doubt keeps data | A sweep stops if it cannot read a listed snapshot, or [a later one](../bugs/disks/gateway-404-lost-snapshot.md). |
| A restored log deletes nothing that it has forgotten | A sweep also spares what any later manifest in the repository needs, and no series goes on after a restore. |
| A failed snapshot leaves nothing | The host that was taking it sweeps it, once its last write has been answered, or has timed out. |
| "Deleted" is true | That sweep stays with that host when the snapshot is deleted, until the host is declared off or removed. |

At first a deletion went to any host that was up, so that it never waited. A writer that was only cut off could then write after the last sweep, and its objects stayed for good, though the trail said that they were deleted.
The simulation had missed it, and now checks that no agent is still taking a snapshot when its deletion ends. That check alone found nothing in 300 seeds, so a phase now stalls a writer on purpose, and finds it in the first.
A timer cannot replace the wait, since nothing fences a paused host off a bucket. An early sweep by another host would free room sooner, but would need a second order for one snapshot, and was not built.
