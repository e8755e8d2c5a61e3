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
That alone let every cold host have its first turn at once, and each then holds a buffer for its whole answer: 100 GB for 20,000 packed hosts, by arithmetic. So only 128 cold answers are in progress at a replica.

Starved hosts also gave up on their handshakes, 3,138 times among 3,000 packed hosts, since their own stall looked like a cut. They now do so only after three unanswered pings.

## Where it stands

`third-lost`, cut to 24 s with a fault of 11, ran once on 32 cores that waited 118 s for their host. That was before the changes of pace above.
The 1,320 hosts were served in 7.2 s, where the goal is 5. No healthy host lost its lease, and 472 allowed packets were dropped.

`mass-enrolment --hosts 2560 --hosts-per-process 100` on four busy cores, or 640 hosts to a core, kept every promise in two runs of two. Its 20,000 hosts joined in 51 s in one run, with 329 fence commands and no packet misjudged. A worker stalled for 5.7 s, so that run was inconclusive. `region-zone-returns` has not been run to its end.

## One real agent

`palisade agent` on the kernel filter held tenants of 100,000, 40,000, 24,000 and 21,000 VMs, with 11 rules for each 25 VMs. For 90 s it was sent 100 changes a second, which replaced 300 VMs and made 200 other edits.

| | idle | loaded and busy |
| --- | --- | --- |
| Cores | 0.01 | 0.04 |
| Resident MB, of which the program's own file is 28 | 36 | 54 to 57 |

The four loads took 0.33 s of CPU. The peak was 65.6 MB, most likely as the largest tenant's store moved to a new array.

## Not built

**Sessions only for witnesses.** A host vouches whether or not it knows of its seat, so a new witness must have all sessions by the time that others know the panel. One that loaded them then would leave a gap in which an outage darkens hosts.
**Routes only for a host's tenants** gain nothing where one tenant spans the fleet, and every host needs all addresses to keep its VMs from them.
So the directory still grows with the square of the fleet, at about 14 bytes for each pair.
