# A session holds no barrier before its first grant

[The manual](../../docs/design/link.md#a-cold-return) has the design. [What came after](zone-return.md) settles most of what this page leaves open.

## The problem

A returning zone of 4,000 hosts [slowed every other change to a p99 of 13 s](large-zone.md#what-is-left). We suspected the returning sessions: each held barriers from its join, and joined as soon as every tenant had been pulled once, however long ago.

## Who holds the barriers

[A trace](first-grant.patch) had the leader count, four times a second, the hosts that had held a barrier for over 300 ms. These are the peaks as 2,000 of 6,000 hosts return, in `half-region-zone-cut` and `-cold` with 240 real hosts, before this change.

| who | from a cut | from cold |
| --- | --- | --- |
| Sessions with no grant | 35 | 22 |
| Sessions with a grant and no lease | 43 | 5 |
| Sessions of under 5 s, with a lease | 121 | 21 |
| **Older sessions, nearly all in the two zones that stayed up** | **3,761** | **1,037** |

**So our guess was mostly wrong.** Returning hosts do hold barriers, for up to 6.9 s in a later run, but most holders are healthy hosts, in the first three seconds.
They are as many when each zone has processes and cores of its own, and the machine's use of CPU falls meanwhile.

That stall follows a change of panel. The first returning host to get a lease is given a seat, since that spreads the panel. Every host is then sent a profile with new keys, and syncs its file of peers to disk.

| the return from the cut | healthy holders in seconds 1, 2 and 3 | pulls of changes by leased hosts, in the busiest second |
| --- | --- | --- |
| The panel changes at 0.6 s | 3,887, 3,377, 1,740 | 1,625 |
| The panel is held, as an experiment | 290, 0, 0 | 138 |

That is one pair of runs, on a machine whose processors waited 214 and 441 s for its host's. The second was no better overall: from its fifth second up to 2,637 healthy hosts were late, and it took 10.4 s against 8.0.
In both, the returning controllers needed 8 s to catch up, and the leader changed the senders several times a second, at times to itself alone.
We have not separated the profiles from the syncs. The bench's 6,000 hosts share one disk, so the syncs may be its own doing.

## What was built

**The leader excuses a session that it has not granted.** The lease model gained such sessions, and catches the absence of each rule.

| rule | without it |
| --- | --- |
| Only a session that joined in the leader's own term is excused. | An earlier leader has granted it. |
| The excuse ends with the grant, and not with the host's word of a lease. | The host is cut off as it takes the lease. |
| The first grant names a version no older than the excuse. | The first lease lacks a confirmed revocation. |
| A first lease comes from neither a waiver nor the witnesses. | The same. |
| Only the term that made an excuse acts on it. | A deposed leader goes on excusing a session that its successor has granted, and is then elected again. |

The third and fifth rules each found a narrow gap by reading. A step could see an edition a moment before a grant could. And the leader's command was logged in whichever term it led by then, which need not be the one that it was planned in. Both are closed.

**The host picks the moment.** It asks for its first lease once no tenant is behind. The first design had the leader wait for a head under 100 ms old. A distant host never has one, and the leader's word would cost a host that merely rejoins another round trip.

**The join still waits.** We meant to let a host join at once. But a joined host is given new VMs, and the emptiest first, so creates would wait for hosts that are still catching up. One test now serves for the join and for the first request.

**One pull brings all that a cold host has missed.** It pulled its large tenants two at a time, and each fell behind again while the next came. The rule that made it pull each once before any again is gone.

## Measured

Each figure is one run on an AMD EPYC of 32 cores, with 2,000 of 6,000 hosts returning under 2,500 changes a second. "Apart" gives each zone its own processes and cores. The two changes ran together, so only the counts tell them apart: holders with no grant are the excuse's, and pulls are the other's.

| return | | back in, s | p99 in the next 15 s, s | refused | holders with no grant | cold pulls |
| --- | --- | --- | --- | --- | --- | --- |
| From a cut, apart | before, on a busy host | over 12 | 13.7 | 1,198 | 20 | over 17,000 |
| | after | 6.2 | 2.7 | 0 | 0 | 5,400 |
| From a cut | before, another seed and an older commit | 7.6 | 4.8 | 0 | 35 | 15,000 |
| | after | 9.4 | 5.7 | 0 | 0 | 7,500 |
| From a cut, two pairs in turn | before | 7.6, 7.9 | 2.7, 2.3 | 0 | 34, 51 | 14,700 each |
| | after | 6.0, 6.5 | 2.1, 2.6 | 0 | 0 | 5,500 each |
| From cold, apart | before | 7.4 | 2.0 | 0 | 16 | 2,000 |
| | after | 6.9 | 1.8 | 0 | 0 | 2,100 |

**The goals are missed, at half their size.** They are 5 s from a cut, and a p99 of 500 ms. The two pairs show a return that is 1.5 s quicker, which the fourth row does not, and no gain for other changes. The first row's processors waited 122 s for its host's, and the second's 8. All runs here but one dropped allowed packets from 5 s after the return.
The fourth row lost one lease more than the zone has hosts, and the run whose panel was traced lost four more. No run before the change did, and we have not traced those. In each run some creates failed: 2 to 8 before, and 5 to 13 after.

In the simulation, a host that falls silent as its join is logged delays no change by over 200 ms.

## Stalls

These ran once each, before this change, with the seeds that had missed.

| workload | earlier | now |
| --- | --- | --- |
| `all-hosts-stall`, in effect for 1.7 s | Bounded wait broke 14 times | Every promise held, and it recovered in 0.9 s |
| `all-hosts-stall-long`, for 7.7 s | 11.3 s | Every promise held, and it recovered in 3.3 s, with nearly 54,000 pulls in five seconds |

So neither miss came again, and neither has a cause. Other work lies between the commits.

## Not built

**Blocks of policy that racks share.** A return from a cut took 370 KB for each host, and a cold one 490 KB, yet the cold one was quicker. So bytes are not the limit on one machine. They may well be on separate ones, where [a region's zone took 3.7 GB](large-zone.md#what-is-left).
A cold host's changes now come in one answer, so the copies that racks lend could carry them, if they were cut at multiples of a power of two of versions.

**Seating a returned host later.** That would only move the stall out of the return, and leave most witnesses in one zone for longer.
