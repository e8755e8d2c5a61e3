# The log schedules snapshots, and a recovery is a switch of disks

## The problem

A trial of the manual as a hoster would use it found that the remedy for a dead host, `host drain --discard-disks`, left every customer without data, even those that had snapshots. A tenant could not restore its own VM, since the dead host had never confirmed a stop. Regular snapshots needed a cron job, with a token that could also delete the VM. One changed line in Terraform destroyed a database's disk.

VMs are packed into pages and are on the applier's hot path. So a VM that asks for none of this had to cost nothing more, and no timer could look through the VMs.

## Where a schedule lives

| option | verdict |
| --- | --- |
| Each agent keeps its VMs' timers. | Only the log may begin a snapshot, since it holds the quota, the series and the keys. A dead host would also report no lateness. Not built. |
| The leader keeps a heap in memory. | Each new leader would have to read every VM, and followers could not show what is late. Not built. |
| Times and failures in the VM's record. | Every turn would repack the VM and alter its page. Not built. |
| **A record of its own for each scheduled VM,** indexed by its next turn, by its host and by when it is late. | Chosen. The leader reads the head of one index each second, and the command carries no list, so a repeat or another leader's copy is harmless. |

The VM keeps only what its owner has asked for, and the snapshot of a recovery that is under way. Fields that are zero take one bit each in the packed form.

The replay of `workloads/region.json` at a scale of 0.02 has no schedule, and gave the same digests in all three builds. These are counts from one run each, and times were not compared:

| | bytes of a VM's struct | allocations for each command | bytes for each command |
| --- | --- | --- | --- |
| before | 480 | 52.36 | 10,859 |
| with the new fields at the end | 512 | 52.33 | 10,916 |
| with small fields moved into padding | 480 | 52.32 | 10,871 |

Each VM's slot is a hash of its id within the interval. A host gets at most the two snapshots that it would work on, since a snapshot that only waits counts for its whole disk in the quota, and holds up moves.

**Pruning happens only as a newer snapshot becomes whole.** So a failing schedule deletes nothing. We did not let a schedule at its quota prune to make room: the tenant has asked to keep those snapshots, and a loud failure loses nothing.

**A scheduled snapshot gives way.** One by hand refuses growth, resets and restores with `conflict`. On a schedule that would have failed a Terraform apply at random.

**One tenant cannot fail the operator's `status`.** At first any late or failing schedule did, so a tenant at its quota, or one that asked for a large disk each minute, would have stopped every script that waits for a healthy cluster. A failure now records whether the tenant caused it, and hosts mark a snapshot that its guest broke off. Lateness alone only warns, since nothing tells a slow repository from too short an interval.

## How a VM comes back

| option | verdict |
| --- | --- |
| Discard, restore and start, as the manual had it, in one command. | It reserves room for a blank disk and a staged one, waits for a report that the VM is off, and passes through a state that says that the data is gone. Not built. |
| **Move the VM with a new disk that is made of the snapshot,** as that of a clone is. | Chosen. Hosts needed no new code. The old disk is kept, the new one is noted before it boots, and the snapshot is pinned, all by rules that other switches already had. |

The snapshot is named in the VM, and not only in the disk. A disk that is still new is dropped whenever its VM is placed anew, and the VM would then have booted blank from its image. The mutant `recovery-forgotten-in-move` does that.

A VM with no snapshot stays on the dead host. To move it without its disk would gain nothing, and it runs again by itself if the host returns.

Damage in one snapshot puts its whole series in doubt. To skip those in doubt would then leave nothing, so they are tried, newest first. A recovery that goes back a snapshot fails the write that waited for it, since that write has already named a later time.

## When a VM may do that by itself

Two cases pass the plain rule, of ten minutes with no hold and no mass loss, and would give up writes for nothing:

- As hosts return after a mass loss, their count falls below 5%, and the last ones are seconds away. So the wait counts from the end of the mass loss.
- The controllers were down while the host came back. So a leader recovers nothing in its first 30 s, or for 30 s after a pause.

The second rule had two holes. The leader timed its watch by Go's clock, which skips a suspend, so it now uses the boot clock. And its command said only *that* it had watched, so one that waited out an outage was logged first after it, and was believed.
The first fix gave that command up after a lease. But that timer skips a suspend too, and cannot call back a copy that is on its way. So the command now says *when* the leader had watched, and the log believes that for one lease.

## After a restore of the cluster

A restore undoes a later rise of `--keep`, the end of a schedule, and `--recover off`. Tests showed that the backup's settings then pruned snapshots, and recovered a VM, as soon as the census was over.

| option | verdict |
| --- | --- |
| Turn the backup's scheduled snapshots into ones by hand. | The old `--keep` would still prune the new ones, and the old ones would stay for ever. Not built. |
| End the schedules. | VMs would go unsaved, and nothing would be late or failing. Not built. |
| Wait for the operator's review. | The operator cannot know what tenants had set. Not built. |
| **Go on saving, but neither prune nor recover until each is set again.** | Chosen. A tenant that does nothing pays for more snapshots, and its schedule fails loudly at its quota. |

A lost `--protect` destroys nothing by itself. It excludes a ttl, which after a restore only stops its VM, and a restore forgets any import or recovery that was under way.

## What went wrong on the way

- The index of hosts' snapshots ordered them by host and version, which was unique while one command began one snapshot. It now has the id too.
- Usage got a sixth number in each span. Files carry their format, but the rows that a new leader borrows from its peers were parsed as the former one. `TestRestartingTheControllersInTurnLeavesNoGap` caught that.
- Two of the first three mutants survived. Random faults seldom failed a snapshot on a host that stayed up, or pruned one while a disk was still to be made of it. The simulation now aims at both.
- A guest that runs on through a restore may be snapshotted by hand. A schedule did the same at first, and so could have saved a copy that its VM had left. It now waits for the census.

## With real guests

`TestADeadHostsGuestsComeBackFromTheirScheduledSnapshots` runs three controllers, three hosts and SeaweedFS. Emulated guests sync rising numbers, and are saved each minute. The leader is killed twice, and one host's agent is killed while its guests run on. In one run:

| recovered by | last number seen synced before the snapshot | number found after the recovery |
| --- | --- | --- |
| its tenant | 19 | 28 |
| itself | 311 | 314 |
| the drain | 346 | 347 |

No ping of an old copy arrived after the lease was lost, nor after its host had returned. The kept disk had the later writes.
