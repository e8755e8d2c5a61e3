# A switch of disks is noted after it is decided, and before the new disk boots

This page supersedes the *heirs* of [0.5.0](../bugs/disks/restore-missed-disk-on-absent-host.md).

## The problem

A restored backup names a disk for each VM, and the VM may have left that disk since. Release 0.5.0 had the old disk's host note an *heir* in the disk's folder, and guessed the rest from what stray folders looked like: their generation, whether they were attached, and what they were copies of.

The heir was noted before the switch was decided, and only if the old store took the write. Each half had its bugs.

| bug | cause |
| --- | --- |
| `restore-boots-old-disk` | A read-only store or a dead host took no note. |
| [`unfinished-move-holds-vm`](../bugs/disks/unfinished-move-held-vm.md), [`unmade-heir-holds-vm`](../bugs/disks/unmade-heir-held-vm.md) | The note named a disk that never became whole. |

Four attempts to mend one kind had each brought the other back. The simulation's checker had grown two excuses, and ended each seed by resetting any VM that a restore held, so it could not see a false hold.

## The decision

A *note* gives a VM, a disk, that disk's host and a version. The log asks for one once the switch is committed and the disk is whole, and the disk boots only when the hosts have synced it.
Every switch passes one function, `provideDisks`, so a move, a discard, a reset, an import and a snapshot's restore take one path. To go back to a backup's disk is a switch too, so that a second restore hears of it.

- Every host with a disk of the VM syncs the note **beside** its store. If one cannot, because it is away, removed or fails the write, the other hosts do. That waits while most hosts are away and not declared off.
- A VM that has never had another disk needs no note, so a create costs nothing more.
- After a restore, hosts report their notes since the backup. The backup's disk stays off while a later note names a disk that is kept, or whose host has not reported. If fewer than half of the hosts report, it stays off until it is accepted.
- A live move's guest cannot wait for the log, so the source's verdict carries the target and the version, and is reported as a note. An ordinary note follows the switch.

A model of four hosts and three disks, with cold moves and discards, came first. In its 699,744 states no old disk booted if half of the hosts reported, and no VM was held for a disk that nobody had. Without the other hosts' note it broke the first property, and with an early note the second.

## The assumption

"A restore hears at least one host that noted the VM's last switch."

Nothing can do without it. Take two pasts. In one, a VM never left its disk. In the other it did, and every host that learned of that is now silent. The backup and all hosts that can be asked hold the same bytes in both, so a rule that boots the disk in the first boots it in the second.
The only rule that is safe in both never boots while any host is silent or might be missing from the backup, and then one dead host stops every VM.

So the design makes the assumption hard to break. The old disk's own host must report before that disk boots, so if it took the note, the assumption holds by itself. Otherwise at least half of the hosts that were not declared off were asked, and at least half must report.
It can fail if the two halves do not meet, as with two hosts that are lost in turn, if the hosts that took the note were all enrolled after the backup, or if they have lost their folders. Above 64 hosts it can also fail if all 64 that were asked are lost.

## Options

| option | result |
| --- | --- |
| Every host with a lease takes the note, by the fleet's barrier. | Not built. A sync would come before each host's acknowledgement, so one slow disk would get its host fenced. As reports, the notes of a dead host with 100 VMs would cost 2,000,000 in a fleet of 20,000. With a bound of 64 they cost 6,400, and a fleet of up to 64 is exactly the model's. Ids are random, so the 64 lie in all zones. |
| A host keeps only the newest note of each VM, as in the model. | The model deletes no later disk. Once an operator does, the disk between the backup's and that one must still hold the VM, so hosts keep a note for each disk. |
| The source of a move deletes its disk at once. | With a still earlier disk on a dead host, a restore then finds that the only noted disk is gone, and boots the earliest. The source now syncs the note first, but only if there is such a third disk, so a full store can still be freed. A restore counts the disk as gone only once that very host has reported. |
| A guest that runs on through a restore clears its disk, as in 0.5.0. | Wrong: its host may have been cut off while the VM went on elsewhere. The mutant `switch-running-guest-trusted` shows it. Such a guest now only lets its disk be saved during the census, which ends `census-refuses-running-guests-snapshot`. The price is that its reboot or move waits for the census. If that finds a later disk, the guest is shut down: a first version left it running, and on real guests it then served its old data. |
| A verdict holds its disk until the operator accepts that, even once the later disk is deleted. | That holds a VM for a disk that nobody has, and made a live move differ from a cold one. To delete the later disk is now the operator's word for both, and the VM's problem says so. `--accept-store` no longer touches a verdict. |
| Hosts convert their heirs once, at the upgrade. | Not needed. An heir is reported as an *undated* note, which counts only against a backup of an earlier release, and so does any stray. The upgrade has every VM with two disks noted afresh. |

A note's version is the log's, or one above the newest that is known of the VM if that is higher. A restore takes its versions from the time of day, which may be behind.

## A discarded disk

A VM whose disk was discarded used to boot from its image at once, at its live addresses, and showed as `running`. It is now stopped, `failed`, and refuses to start until its owner resets, restores or imports its disk.
Keeping it wanted on, so that a restore would start it, was the other option. Then every drain would fail for the VMs that it could not start, and they would count as running against quotas.
This also deleted a rule: a discard could hand a clone's snapshot back to a token that was not allowed to read it, and now only a reset makes such a disk, which checks the token.

## The simulation

The checker has no excuse left. A disk must not boot while what its VM has since written to another disk is on any host, unless someone asked for that. Once all hosts have reported, a held VM's problem must name a disk that exists, and that the VM was switched or handed to.
The assumption limits the faults, and not the checker: a host is not declared off in a census if a disk booted there while no other host could take a note.

A run of 3,600 aimed seeds, 1,200 plain ones, 400 with mishaps and 150 with snapshots failed only seed 177, which is below. Each of eight new mutants is caught.

Wrong guesses on the way:

- A job that had nothing to do with this, making the disks of stopped VMs, shifted the draws so that seed 23 failed under the old checker. The operator had declared a live move's target off, which the manual says boots the source's disk. The new checker counts that as a request.
- A guest that had run on through a restore at first needed no acceptance when most hosts were silent. Its disk was then noted as the newest, which misled the next restore. Seed 66 of the aimed runs found that.
- The source's deletion at first waited for as long as the log had the VM's disk as unnoted. If the target died and its disk was discarded, that wait ended with no note anywhere (seed 2567). The note of a kept disk now stays due.
- Five seeds in 400 waited with no cause. In one, a read-only store could not take back a disk that it had given up. Others waited for a guest that had arrived on a host that could not write its note. That host now counts as any other that cannot.
- Seed 177 with mishaps found an older gap: a move waited with no cause behind two whose source was dead. It now says so.
- A lost VM's status of `failed` hid that its host was unreachable, so a stop waited with no cause. Writes now look at the status beneath.
