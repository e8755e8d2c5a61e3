# Moving a disk between hosts

This page is about cold moves. [Live moves](live-moves.md) came later, and are the default.

## The problem

A drain or a move was refused unless it was told to erase the guests' disks. Hosts had no stream between them, and their certificates could not serve.

## Who decides which copy boots

| option | verdict |
| --- | --- |
| The client drives the steps. | A killed client leaves a guest off for good, and a second client races the first. |
| The hosts hand the disk over between them. | After a cut neither knows which may boot. That is the log's job. |
| **The log takes each step as hosts report.** | Chosen. The copy is a second record, and one command switches the VM to it. Running the command again only adds a waiter. |

The first sketch stopped the guest and then copied. With a firewall that lacked the new port, a drain would have stopped every guest and moved none.
So the target first reaches the source and takes the image, while the guest runs. Only then is the guest stopped, and only two of a host's at a time, since more would share one link and all be down for longer.

A move holds the guest off by a step of its own, and leaves what the owner wants alone. Had it set `stopped`, an owner's stop during the move could not have been told from the move's.
All waits on one VM used to end together. An owner's stop would then have waited for an hour's drain, so a wait now names the staged disk that it is for.

A guest that ignored its button for a minute at first ended its move. A trial with one that takes 75 s to shut down showed the fault: it then powered off from that very press, and stayed off as crashed, on a host that could never be drained without force.
The move now only reports the trouble, gives up its turn, and goes on when the guest is off.

If the target dies in mid-copy, the guest stays off. Starting it again was considered: the stream could send only the differences later. But a late report that the copy is whole might then be of the older content, so every report would need the source's generation, and a finished copy would have to be reopened.
Running the command again chooses another target, which is simpler, and costs only the partial copy.

## The stream

- **Resuming.** A journal of offsets must be synced in step with the data, and is wrong after a torn write. Instead the target lists the checksum of each 2 MiB that it has, and the source sends what differs. Any leftovers at all then give the right file, which a property test checks. The price is one read of the partial file on each host.
- **Verifying.** TLS covers the wire, so the checksum need only catch faults of disks and memory, and xxHash does. Each chunk is written back, dropped from the page cache and read again. Six chunks are in flight, which also bounds the dirty pages behind which the agent's own syncs would wait.
- **Trust.** Giving hosts' certificates the right to serve would have needed a renewal on every host, and a revoked host's would still be valid. Each end is pinned to the key that the log names.
- **Leases.** Plain TCP fills the queue of the slowest link, and lease requests wait in it. A fixed cap on the rate is wrong for every link but one. So each connection sets its send buffer to what the path delivered in 1.5 round trips and 5 ms.

The longest queue seen, with four connections under Reno through a token bucket that could hold 2 s (single runs, on a busy machine):

| link | plain TCP | with the window | throughput, plain and with it |
| --- | --- | --- | --- |
| 10 Mbit/s | 1,490 ms | 55 ms | full, both |
| 100 Mbit/s | 592 ms | 11 ms | 95 and 94 Mbit/s |
| 1 Gbit/s | 114 ms | 4.5 ms | 924 and 920 Mbit/s |
| 10 Gbit/s | 7 ms | 2.7 ms | 8,657 and 8,911 Mbit/s |

The first two attempts at this measurement showed little difference, and were wrong. The machine's default was BBR, which keeps queues short by itself. And a bucket on the sender's own device is kept short by TCP's small queues. The queue has to lie past the sender, as a switch's does.
A long path was not measured, since the kernel had no netem.

[Performance](../../docs/reference/performance.md#copying-disks) has the speed. The first version met its goal, so nothing was tuned.
