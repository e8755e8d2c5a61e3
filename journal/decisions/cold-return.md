# A cold return

## The problem

When a third of 4,000 hosts returned at once, 0.3.1 took 10 to 19 s to serve them. Joins grew with the square of the fleet: 20,000 stub hosts took 20 s, and 40,000 took 74.

## What each change gains

| change | its gain by itself |
| --- | --- |
| Partial updates look only at sizes first ([pulls.md](pulls.md)) | It removes what was 86% of a sender's time while a third of the hosts were dead. |
| A snapshot has the VMs as the table packs them, in its order | `BenchmarkLoadForAHost`, 100,000 VMs: 16.6 to 2.8 ms, and 3.7 to 2.8 MB. |
| An answer is a list of shared chunks | A controller no longer copies about 2 MB into an encoding for each host. Not timed apart. |
| One encoding of the directory | It no longer visits every host for each host. Not timed apart. |
| Entries only for what has changed | A fence, a loss and a rejoin were three entries of 12 to 15 bytes, and three routes for each filter. They are now 13 bytes, and none. |
| The userspace filter visits its ports only while one may have a floating address | That was 0.71 s of a worker's 7 s of CPU at the peak. Not timed again. |

## The pace

The first pace was a window for each median round trip of an update. That median grows when hosts are busy, though the controller's link is idle, so it became the quickest recent turn.
That alone let every cold host have its first turn at once, and each then holds a buffer for its whole answer: 100 GB for 20,000 packed hosts, by arithmetic. So only 128 cold answers were then in progress at a replica. [The crowd](#the-crowd) replaced that with a window.

Starved hosts also gave up on their handshakes, 3,138 times among 3,000 packed hosts, since their own stall looked like a cut. They now do so only after three unanswered pings.

## The dropped packets

With those changes 1,320 hosts returned in 7.2 s, and 472 allowed packets were dropped. We suspected a host that used its lease before it had its policy or its ports.
It was not so. We sorted the drops of later runs by their reason, and each one that we saw was at a host that had no lease yet, 5 s or more after its power returned. From then on the checker counts it as healthy.
So the drops were the missed 5 s themselves, and the checker keeps that limit. Only where over 1,333 hosts return cold does it now give 3.75 ms for each, which is the goal of 15 s for 4,000.

## The crowd

We timed each step of each host's boot, and found four faults.

| fault | how it showed | the change | its gain |
| --- | --- | --- | --- |
| Hosts crowded one controller. A zone's controllers return with its hosts, whose first tries there fail, and who then all move to the next. | Of 1,333 hosts, half had their first part at 1.5 s, and the last at 4.9. | A waiting host offers its pull to the others. | In the simulation, 21 hosts that one replica needs 8 s for are all served within 5. |
| Reports swamped the log. Each leased host reported all its VMs, and again each second until that was applied. | Of 12,000 hosts, half had their policy at 27 s, their session at 49 and their lease at 106. | A window of 400 such reports for each replica. | Half now have their lease 0.8 s after their policy. The last has it at 65 s in place of 116, of which the smaller snapshots below are a part. |
| Retries fed on themselves. Go runs due timers ahead of ready sockets, so a starved host gave up on connections and answers that it already had. | 8,000 stubs on four cores made six handshakes each, took 138 s, and lost 408 leases. | A cold host yields to its reads before a timer, and waits longer by eight times its own lateness. | The yield alone: 3,000 stubs on four busy cores fail 132 requests for keys in place of 3,263, and join in 18 s in place of 26. |
| Too much was in flight: 128 answers of 5.5 MB for each replica. | Half the transfers took over 10 s, and some hosts were sent 12 MB. | A window of 8 MB of unanswered turns. | With the longer waits, 1,500 hosts on four busy cores: 1.5 s a transfer, 39 requests in place of 106, and 50 s in place of 62. |

The bench had hidden the third by booting its stubs in waves, which are gone.

| smaller change | its gain by itself |
| --- | --- |
| A host is sent only its own groups' ingress rules | `BenchmarkLoadForAHost`: 2.8 to 2.1 MB. A region's reset: 5.8 to 4.5 MB. |
| The outcomes of VMs' starts gather | Passes over all VMs were a fifth of a worker's CPU, at 130 VMs a host. Not timed again. |
| The directory has fences, and no joins | A return to the same addresses sends no entry, and needs no turn. By arithmetic that saves 384 MB for a region's zone. |
| Pulls of changes have a class of their own | They had waited behind the snapshots of a job of new VMs, which cost 273 healthy hosts their lease on separate machines. |

What we rejected:

- **A rack's hosts fetch snapshots from each other.** It would cut the controllers' traffic fortyfold. We left it because it adds to the hosts' work, which is the limit on one machine. That was a wrong guess for separate machines, as the figures below show.
- **A bound on handshakes in progress.** It helps only hosts that share a processor, and would let a few stalled connections keep every host from its keys. Not built.
- **Yielding before a renewal is repeated, too.** With 640 hosts to a busy core, three runs lost 1, 2 and 0 first leases with it, and 0, 0 and 7 without.

## Where it stands

`zone-rows --real-hosts 3950` puts each fault in turn on 4,000 hosts, with five controllers and 2,000 changes a second. Its faults are shorter than those of the single workloads.
It ran on 32 cores at 2b67d8ad, with logging of each boot's steps added. Each cell has seeds 7501, 7502 and 7503. One figure was cut from the output.

| fault | slowest change, s | until its hosts were served again, s |
| --- | --- | --- |
| The leader's zone loses power | not kept, 5.4, 5.5 | 4.4, 2.3, 2.5 |
| It is cut off | 5.7, 5.8, 5.6 | 1.0, 1.1, 1.1 |
| It hears nothing | 6.7, 6.8, 6.8 | 1.0, 1.5, 1.2 |
| It is not heard | 5.8, 5.8, 5.7 | 1.3, 1.0, 1.0 |
| 6% of the hosts lose power | 5.2, 5.2, 5.2 | 0.6, 0.5, 0.5 |
| A third of the racks and the leader do | 5.5, 5.7, 5.6 | 2.8, 2.7, 3.7 |
| A host, a follower or the leader shuts down | 0.12, 0.13, 0.11 | |

No run refused a change, misjudged a packet or cost a healthy host its lease. From 12 s after the zone lost power, the p99 was 109 and 111 ms in the last two.
**None of the three is a clean pass.** The first broke Bounded wait once: a grant that met no faulty host took 376 ms, 6.8 s into the cut. We have not found why. The others were inconclusive, with 13 and 5 events late while a worker stalled.
A return still slows other changes here, to a p99 of 0.6 to 1.0 s. Booting hosts share their cores with healthy ones, and we have not separated that from the product's own part.

`mass-enrolment --hosts 3200 --hosts-per-process 100` on five quiet cores lost no lease in six runs of six. On cores that other work also used, one run of three still lost some, as did denser ones. The victims that we traced had stood still for seconds.
A second check, with 2,560 hosts on four busy cores, lost a lease in one run of three. The code from before the yield and the window lost none in three.
So `TestHostsThatStartAtOnceKeepTheirFirstLeases` proves no fix, and the known issue is open again.
Eight mixes of faults on 36 to 216 hosts refused nothing and broke no promise, though three were inconclusive.

**A region's 4,000 hosts miss their 15 s.** On 32 cores, `region-zone-returns` with 500 real hosts (seed 7412, 91f3f132) served them in 18.2 s, and refused no change. The run was stopped before the checker's verdict.
On separate machines it took about 30 s, which was 16 GB at the 550 MB/s that those controllers' links carried. Three links of 10 Gbit/s would need 5 s. Those figures are from before [a rack shared its copies](#a-racks-copies).
20,000 new hosts join at once in 8 s on separate machines, with no fence.

## A rack's copies

A region's reset averages 4,450 KB. Of those, 4,023 are the snapshots of four large tenants, 164 the directory, and 5 the changes since the snapshots. So 94% is the same for a whole rack.

| option | what it would give | why or why not |
| --- | --- | --- |
| A tighter encoding | A VM's 20 bytes hold about 82 bits, 40 of them its random id. So at most a half, by arithmetic. | Not built. It would also undo the load in one pass. |
| The relay hands on one stream to its rack | A fortieth | Not built. The hosts would have to boot together, and take the stream at one pace. |
| A rack's hosts wait for its first | One copy for each replica and rack | Not built. One slow host would hold up forty. |
| **Hosts borrow from a neighbour that is done** | The same, while several racks wait | Chosen. A loan only fills parts of the one answer, so after any failure the host goes on with its pull. |

The figures are means of the bytes that hosts took from controllers. They come from `region-zone-returns --real-hosts 500` on 32 cores, with logging of each boot's steps added.

| | before, seed 7621 | after, 7621 | after, 7622 |
| --- | --- | --- | --- |
| 12,000 hosts start: KB for each | 4,357 | 1,803 | 1,865 |
| Until the last has its lease, s | over 71 | 51 | 51 |
| The zone returns: KB for each | not reached | 920 | not reached |

**No run reached its verdict, so the goal of 15 s is not shown.** The first two were stopped after 160 s. In the second, 2,750 of the 4,000 hosts then had their leases, each within 7.6 s of its boot.
The third failed while the fleet first started: 29 sessions ended, and a host lost its lease before it ran a VM. We do not know whether loans had a part in that.
The first run also waited four times as long for its processors as the second, so the times are a weak comparison. [Later runs on separate machines](large-zone.md) reached a verdict.
By arithmetic, 920 KB is 3.7 GB for the zone, or 7 s on the links that took 30.

One copy for each of five replicas would come to about 790 KB. The first start was well above that, and few lenders failed in it. Our guess is that copies expired, since it lasts five times as long as they do.
With 1,500 hosts and three controllers on four starved cores, a returning host took 1,032 KB of its 4,321 from them.
The next step is to send a rack to one replica, since replicas' snapshots differ.

A loan's key first came from the copy's hash alone, so it was the same in every rack. One overheard request could be replayed to each lender for a whole turn of parts, and a removed host that had the bytes could make requests of its own.
The key now also takes the id of the lender's pull. The lender's address would have stopped only the replays.

## One real agent

`palisade agent` on the kernel filter held tenants of 100,000, 40,000, 24,000 and 21,000 VMs, with 11 rules for each 25 VMs. For 90 s it was sent 100 changes a second, which replaced 300 VMs and made 200 other edits.

| | idle | loaded and busy |
| --- | --- | --- |
| Cores | 0.01 | 0.04 to 0.05 |
| Resident MB, of which the program's own file is 19 | 28 | 47 to 50 |

The four loads took 0.34 s of CPU. The peak is 59 MB, most likely as the largest tenant's store moves to a new array, when both exist for a moment.

That peak had grown to 67 MB, of which 29 were pages of the program. The agent now unmaps those once it is served, and 19 come back. This lowers what is resident, but frees nothing until the kernel wants the cache.
Its private memory is unchanged: 10 MB of heap, and 19 of stores, or 28 during a move. Less would need a binding that is smaller than a cell.

## Not built

**Sessions only for witnesses** have since been [built in part](large-zone.md#who-is-sent-fences). A host vouches whether or not it knows of its seat, so a new witness must have all sessions by the time that others know the panel. One that loaded them then would leave a gap in which an outage darkens hosts.
**Routes only for a host's tenants** gain nothing where one tenant spans the fleet, and every host needs all addresses to keep its VMs from them.
So a whole fleet's first start still grows with its square, at about 14 bytes for each pair. That is 280 KB for each of 20,000 hosts, beside megabytes of policy.
