# Limits of bandwidth and disk

## The problem

Nothing bounded what one VM took of its host's uplink or disk. On an uplink shaped to 700 Mbit/s, a VM that flooded UDP cost its neighbour 17% of its packets.

## The network

| option | judgement |
| --- | --- |
| A queue on each port | It sees what a VM sends only through a further device, and before the verdict. The Go filter could not share it. Not built. |
| Departure times, with `fq` on the uplink | It takes over the operator's qdisc, and covers neither what a VM receives nor a neighbour on the same host. Not built. |
| **An account in each room, charged after the verdict** | Chosen. It is one word for each direction, outlives the agent, and denied packets never reach it. |

An account drops and cannot queue, so TCP may lose a whole window and wait 200 ms. The burst of 250 ms lets it make that up. No other length was tried.

A packet counts as at least 512 bytes. A separate limit on packets would cost a second account, and would silently cap a VM whose bandwidth was raised.

Three ways round the account were found by reading, and are closed. A VM could pad a short packet's frame, ask for tiny segments, or send a datagram's first piece last so that the others left uncharged.
Only a datagram's first piece is held to the usual burst. Otherwise the orphans of a flood would use up the allowance, and no datagram would arrive whole.

The limit travels in the VM's spec, and not in its tenant's policy. Only its own host needs it, and no barrier rests on it, so the simulation has no part in it. The conformance suite holds both filters to it.

Measured with namespace VMs on a real cluster, on four cores of a busy machine. The neighbour sent 300 pings of 1,400 bytes.

| uplink | the flooder's limit | the neighbour's loss | its mean round trip |
| --- | --- | --- | --- |
| 700 Mbit/s | none | 17% | 18 ms |
| 700 Mbit/s | the default | 0 | 0.2 ms |
| 200 Mbit/s | none | 72% | 8 ms |
| 200 Mbit/s | 100 Mbit/s | 0 | 0.2 ms |

Small pings hid the harm at first: they fit into a queue that counts bytes, and lost under 1%.

One TCP connection carried 93% to 100% of limits of 10, 100 and 500 Mbit/s as payload, in either direction, over 4 s.

`BenchmarkSmallPackets` ran three times before and after, in turn. These are the medians of its rate, as a percentage of the plain hosts' in the same run.

| | before | after |
| --- | --- | --- |
| one host | 106.5 | 105.6 |
| two hosts | 95.0 | 93.3 |
| masqueraded | 57.0 | 56.8 |

So it costs 0.3% to 1.7%. The runs between taps varied by 15%, and show nothing.

## The disk

| option | judgement |
| --- | --- |
| A cgroup's `io.max` | It needs a delegated cgroup and the store's block device, and would slow a move's copy too. Not built. |
| A throttle node in QEMU's graph | Snapshots and moves would have to work round it, and a guest that already runs has none. Not built. |
| **`block_set_io_throttle` on each device** | Chosen. It can be given to any running QEMU, and stays when a snapshot gives the device another node. |

Two emulated guests shared one disk. One wrote and synced 4 KiB at a time, 81 times a second when alone, and the other wrote as fast as it could.

| the writer's limit | it wrote, in MiB/s | the neighbour's syncs a second |
| --- | --- | --- |
| none | 203 | 68 |
| the default | 128 | 80 |
| 32 MiB/s | 32 | 85 |
| the same, during a snapshot | 32 | 78 |
| the same, after that and a killed agent | 32 | 85 |

An emulated guest cannot fill that disk, so this shows the limit better than the harm.

## What is left

QEMU lifts a throttle while it drains the device, and a guest's reset drains it. A guest with a limit of 1 MiB/s queued its writes and rebooted, and 56 MiB were written in under 0.7 s.
A guest that resets only the device could presumably repeat that quickly, which was not tried. These fixes were weighed on paper, and none was built:

| option | judgement |
| --- | --- |
| A cgroup's `io.max` | It is outside QEMU, and is the one to build. It needs the `io` controller of cgroup v2, which the test machine's hierarchy lacks, so it could not be shown to work. It would also count a snapshot's and a move's reads, which QEMU makes. |
| A throttle node | QEMU lifts that in a drain too. |
| A shorter queue in the device | It makes each burst smaller, but does not bound how often one comes. |
| The agent lowers the limit until the excess is paid back | The next reset passes the lower limit as well. |
| The agent pauses the guest until then | It would bound the rate. But it stops an honest guest after a reboot, and an agent that dies would leave it stopped. |

Limits are ceilings. Sharing a full uplink fairly between tenants needs a queue on it.
