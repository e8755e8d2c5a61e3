# Details of moves

These add to [the manual's page](../../docs/operators/moves.md).

## Drains and maintenance

If the VM is deleted meanwhile, the move fails, but a drain does not.

`host maintenance` is a drain that also keeps tenants from starting a VM on the host. A stopped VM that its owner starts meanwhile is moved at once, and starts on its target.
If that VM's move fails, so does the start, and the VM stays stopped. `host uncordon` ends the maintenance.
The command also fails if the host has been silent since a disk was [discarded](../../docs/operators/moves.md#if-the-host-is-dead) under its guest, unless the host is declared off.

## A live move

| step | what happens |
| --- | --- |
| `preparing` | The target connects to the source, and copies the disk's image from there unless it has it already. The image's URL is not needed. |
| `queued` | The move waits for its turn, or for a snapshot of its VM. |
| `binding` | The VM gets the target as its second host. Once that is enforced, its peers send to both and accept both, and every revocation or quarantine waits for both. |
| `mirroring` | The disk is copied. From now on each of the guest's writes also waits for the target. |
| `migrating` | The memory is copied. A guest that changes it too fast is slowed, by up to 90%. It is stopped once the rest would take 50 ms to copy, or 200 ms if it is already slowed that far. After 20 passes at that pace, or eight times its memory in all, the move fails. |
| the handover | The guest is paused. The target takes the last of the memory and the connection tracking records, and syncs the disk. The source records that it has given its copy up, and tells the target, where the guest resumes. |
| afterwards | The log records the new host, the source deletes its disk, and the VM has one host again. |

Connections to other VMs and at the floating address survive. **Masqueraded connections end,** since their address is the host's. Packets that arrive during the pause are lost, and TCP sends them again.

Over 100 moves of an emulated guest of 192 MiB that wrote to its disk throughout, a peer's pings went unanswered for 137 ms at the median, 234 ms at p99 and 285 ms at most. Three guests and their whole cluster shared four cores of a busy machine.
That was one run at 2a04501, and includes the comparison of the guest's memory. KVM and real networks were not measured. To repeat it, run `make test-qemu QEMU_TESTS="'-v -run LiveMoveKeeps -moves 100'"`.

The target announces the floating address as soon as the copy begins. Either host passes that address's packets to the other if the guest runs there. The source does so for 5 s after it has withdrawn its route, so routes that are [set by hand](../../docs/tenants/floating-addresses.md) must change by then.
A host that a move has left, or that a failed move did not reach, drops those packets once it has heard that the VM has one host again. The host that runs the guest judges each as a packet from the outside, whichever host passed it on.

The target's processor must be of the same vendor, family and model, with every feature that the guest has seen. Its QEMU must know the guest's machine type, as the same or a newer release does.
QEMU can miss an emulated guest's writes to memory. So the hosts compare all of a guest's memory during the pause, under KVM too, and the pause grows with the guest's size. The source takes its guest back after 5 s, and 1 s more for each GiB.
An emulated guest that has run since before Palisade 0.4.0 must first be rebooted, or be moved cold.

## A cold move

```sh
palisade --tenant acme vm move db host-2 --cold
```

A guest that is off moves in this way too. After `preparing` and `queued` come these steps:

| step | what happens |
| --- | --- |
| `stopping` | The guest is shut down by its [power button](../../docs/operators/guests.md#power). With `--force` its power is cut. |
| `copying` | The target copies what the guest has written, reads it back from its own disk, and syncs it. |
| afterwards | One command in the log switches the VM to the copy, and it starts there unless it is stopped. The source deletes its disk. |

From `stopping` until the switch, the VM's state is `moving`.

A move that restarts the VM ends its connections, even if it began as a live move. Packets that the VM sends or is sent may then be dropped until the switch is enforced.

## When something fails

The controllers take each step by themselves, so a move needs no client once it has begun. Run the command again to wait for it.
Whoever is killed, paused or cut off, two copies never both run, and no write that the guest has flushed is lost. Only declaring a host off can leave writes behind, as the table says.

| in any move | the result | what to do |
| --- | --- | --- |
| The target cannot reach the source, or cannot store the disk. | The move fails, and the guest runs on the source. | Open [TCP 7446](../../docs/start/deployment.md#before-you-begin) between the hosts, or free the target's store. |
| The target is already [shutting down](../../docs/operators/guests.md#power). | The move fails, and the guest runs on the source. | Name another host. |
| The target is cordoned, revoked or declared off. | The move is called off, unless the guest has already left. | Move it again. |
| The cluster is restored. | The VM runs from the disk that the backup names, or is `failed` if its guest has left that disk. | See [the limits of a backup](../../docs/operators/disks.md#limits). |
| The guest crashes. | The VM is moved with its guest off, and stays `crashed`. The command fails with the cause. | Start it. |
| A cold move of the same running guest is under way. | A live move or drain is refused, or replaces that move if the guest has ignored its button. | Repeat the cold move, or call it off. |
| The guest is paused for a full store. | The command fails. | Free some room, or use `--force`. |
| The VM is [in rescue](../../docs/tenants/rescue.md#rescue). | A live move or drain is refused. | Move that VM with `--cold`, which restarts its rescue system, and takes the rescue disk along. |
| The source is dead, or the disk is missing. | The command is refused with `would_lose_disks`. | [See below](../../docs/operators/moves.md#if-the-host-is-dead). |

| in a cold move | the result | what to do |
| --- | --- | --- |
| An agent or a controller restarts. | The move goes on. | |
| Either host loses its lease. | The command fails. The guest stays off if it had been stopped. The copy goes on from where it was once the host is back. | Run the command again. If the target is still down and you name no host, it chooses another. |
| The guest still runs a minute after the press. | The command fails, and other guests take their turns. This one is moved whenever it does shut down. | Run the command again to wait longer, or with `--force`. |

The controllers permit a handover in advance, so an outage cannot leave a guest paused. From then on the source alone decides whether the guest has left.
To call a live move off, the controllers must ask the source for that verdict, in the step `recalling`.

| in a live move | the result | what to do |
| --- | --- | --- |
| The guest changes its memory too fast, has more writes under way than it has memory, or the CPUs differ. | The move fails and says why. The guest runs on. | Try later or another host, or use `--cold`. |
| An agent ends, or the hosts lose each other for 5 s, before the source has given its copy up. | The guest stays at the source, and the move fails, unless a restarted target begins it again. The guest or its writes may be paused for those 5 s. If the source's agent ends during the pause, the guest stays paused until that agent is back. | Move it again. |
| The same happens after the source has given its copy up. | The move succeeds. If the target did not hear that, the guest stays paused until both hosts reach the controllers. | Mend the host. |
| The source dies after the target has synced, and its verdict is lost. | The guest stays paused. | `host declare-off` the source. The guest goes on at the target. The source [keeps](../../docs/operators/disks.md#kept-disks) its disk, which has later writes if it had taken the guest back. |
| The target dies with the guest before the log has recorded the move. | The guest is down. | `host declare-off` the target. The VM boots from the source's disk. The target keeps its own, with any later writes. |

## The link between hosts

A disk, and a running guest's memory, travel over TLS 1.3, on the TCP port with the same number as the host's UDP port, 7446 by default. The source serves them only to the host whose key the log names, and only during the move.
The target accepts only the source's key. Holes and blocks of zeros are not sent.

A copy yields to other traffic. It keeps only so much in flight that the queue on its path stays near 5 ms, so leases and revocations do not wait behind it. Its packets carry the class of service *lower effort* (DSCP 1).
[Performance](../../docs/reference/performance.md#copying-disks) has its speed and memory.
