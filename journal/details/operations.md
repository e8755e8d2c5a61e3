# Details of operations

These add to [the manual's page](../../docs/operators/operations.md).

## Status and logs

It needs round trips of at most 250 ms between controllers. From about 300 ms it may report that a controller did not answer in time, though writes still commit.

A controller with no quorum cannot tell whether your token has been revoked, so it reports only on the controllers. Root on that machine can get the rest from `palisade controller status`, and all metrics from `/metrics` on the socket `local.sock` in the controller's folder.

Both daemons log JSON to systemd's journal. If the journal stalls they buffer 1 MiB, and later say how many lines were lost.

## Slow hosts

A change waits for every host that it concerns, so one slow host delays all its tenants. A host is marked *slow* if, over a minute, it was more than 150 ms late in over a third of the seconds in which it had a change to apply.
It then gets no new VM, unless you ask for that host by name. `status` fails and says how many tenants wait how long, and so do `palisade_slow_host_delay_seconds` and its alert. Mend the host, or drain it.
The mark goes once the host has kept up for about 20 s, or has not been seen late for a minute. A host that no change concerns stays marked while a third of its lease renewals take over 150 ms. While over a tenth of the hosts, and more than two, are late at once, none is blamed.

## Revoking a host

To shut out a host that you distrust, use `palisade host revoke`. It returns once the host's lease has ended and its VMs pass no traffic, which takes about 5 s. With `--no-wait` it returns at the commit. Revoking or removing a host [replaces the tunnel's secret](../../docs/operators/network.md#the-tunnels-secret).

## Backups

The command checks a backup before it replaces an older file. It follows a symbolic link, and refuses a pipe or a device.

## A restore

`--identity -` reads the key from standard input, which keeps it off the controller's disk. Leave it out for a backup that is not encrypted.

Hosts keep their VMs from a new address only once they have rejoined. So `restore` takes only an address that the backup closes to VMs: an old controller's, or one in a [closed network](../../docs/operators/network.md#closed-networks). For any other, keep VMs from the machine with your own firewall until `status` passes, and add `--firewalled`. A new address inside a pool is always refused.

A suspended host's resolvers are open again only once it has named them anew. `palisade wait` refuses the versions that `salvage` did not know to be committed.

`restore` compares the state with the fingerprints that were saved with it, and [a backup of an earlier release](../../docs/operators/upgrade.md#old-backups) with its history. It lists any differences, with those that `salvage` found if that made the backup, and then refuses `--resume-all`.
If you know that the backup lacks no revocation, as after a salvage of an up-to-date disk, `palisade restore --resume-all` accepts it as it stands. It then suspends nothing, but whatever was already suspended in the backup stays so.

## Disks after a restore

A restore removes no disk. A guest that was created, moved or given another disk after the backup is shut down, and its host keeps that disk, which `status` mentions. One that ignores its power button runs on, with no network, until you end it with [`disk cut-power`](../../docs/operators/disks.md#kept-disks). You can [give the kept disk to a VM](../../docs/tenants/backups.md#use-a-kept-disk), or restore a backup that has the guest.

A VM that was deleted or moved after the backup is `failed` on its old host, even if it is to be stopped, because its disk is missing there or has been given up. So is a VM that had yet to boot at the time of the backup, since it may have run elsewhere afterwards. If it never had data, [reset its disk](../../docs/operators/disks.md#start-afresh).

A guest that runs on the backup's disk goes on running, and can be snapshotted. No other guest boots, and no VM moves, until every host has reported its disks or is declared off. Snapshots and exports of guests that are off are refused meanwhile.

Hosts also report [each switch of disks](../../docs/operators/disks.md#how-it-works) since the backup. A VM that has gone on with a later disk is then `failed`, and any guest on its older disk is shut down. `vm show` says what to do:

| the cause | what to do |
| --- | --- |
| The later disk is kept. | [Import it](../../docs/tenants/backups.md#use-a-kept-disk), which keeps the disk that it replaces. Or delete it, and the VM boots from the older. |
| No host has reported the later disk. | Bring back its host, or the store that its host had before [another was accepted](../../docs/operators/disks.md#give-a-host-another-store). If that is gone for good, [`palisade disk accept`](../../docs/operators/disks.md#accept-an-old-disk) boots the older disk, without the later writes. |
| Fewer than half of the hosts have reported. | Bring more hosts back, or accept each VM's disk. Guests that run go on meanwhile. |

A host that is declared off, or that the backup lacks, reports nothing. So look in its store before you erase it.

## Replacing a controller

A host that is off meanwhile needs no step, since it asks the hosts that it has known as witnesses where the controllers are. The leader calls the present witnesses, so even the whole fleet may be off.
A host saves a new witness's address within a minute. It stays dark only if none of the witnesses that it has saved still runs. Then add a new controller's address, such as `"192.0.2.4:7444"`, to `controllers` in its `host.json`, and restart its agent.

To call a waiting join off, revoke its token, and remove the controller or revoke the host. The machine then gets no key.
