# A zone of 4,000 hosts is lost, and returns

## The problem

A region of 12,000 hosts [lost a zone on separate machines](../measurements/separate-machines.md#a-zone-is-lost). The p99 of its changes was 21 and 37 s, against a goal of 8, and the zone's return took 30 s, against 15.
The roofline for the loss is an election, a lease of 5.1 s, and two barriers: about 5.8 s. We [had blamed the fences](../bugs/leases/zone-written-off-late.md), which filled every host's update.

## Who is sent fences

| option | why or why not |
| --- | --- |
| Every host, as before | 4,000 fences take 28 KB, so all 8,000 survivors must pull. |
| Only witnesses, and a new one vouches once it has fetched them | Not built. An outage just after a change of panel would find witnesses that cannot vouch. |
| Only witnesses, and any other host vouches by what it knew | Not built. Every new witness would need a pull, also in a small fleet. |
| **The same, but every host still gets up to about 40 at a time** | Chosen. Ordinary faults are handled as before. |

Safety needs only that a witness never vouches for a session whose fence it has *acknowledged*. So a host that skips fences keeps its old knowledge, and its head for fences stands still. Once it is seated it pulls the directory.

We nearly missed one case. A seat that is off counts as having acknowledged every fence, so its host must have all fences up to its next join before it vouches again. The replica skips none across a join, and the host checks that too.
The lease model has both mistakes as flaws, and four mutants begin with `fence-skipped`. In 3,000 seeds of the simulation, 325 seated a host that had skipped fences, and none failed.

## The runs

Each had 21 machines of 8 cores and the load and faults of [the first two](../measurements/separate-machines.md#a-zone-is-lost). The builds had counters added, which each process printed every second.
**Only the last two shared their machines, and every run that was checked was inconclusive about time.** So trust the counts more than the times.

| seed | 9201 | 9202 | 9203 | 9204 | 9205 |
| --- | --- | --- | --- | --- | --- |
| The changes below that it had | 1 | 1 to 6 | 1 to 7 | all | all |
| Faults | real | real | real | only the hosts' power | real |
| After the power cut, the first leases are written off, s | 9.0 | 8.4 | 5.6 | about 5 | 6.3 |
| p99 while it had no power, s | over 15 | 9.6 | 6.6 | 5.3 | 7.7 |
| Refused meanwhile | many, later | 1.0% | 3.3% | none | none |
| p99 while it was cut off, s | about 15 | 6.4 | 5.4 | | 6.2 |
| The cold return, s | 14.8 | 12.3 | 18.1 | 16.0 | 23.8 |
| KB that a cold host took from controllers | 915 | not read | 1,324 | 1,114 | 872 |
| The return from the cut, s | 15 | 15.6 | 21.7 | | 23.1 |
| Refused in the whole run | 11% | 0.5% | 1.2% | 4 changes | 2.7% |
| Allowed packets dropped | not checked | 93,367 | 188,571 | 68 | 111,758 |

The first run was stopped before its report, so its figures are from its log. In 9204 our partitions and power cuts came after the run had ended, so all five controllers stayed up.
No run that was checked wrongly allowed a packet, lost a change, or cost a healthy host its lease. The drops that the reports list were all during a return.

## What each change gains

| | change | how the need showed | its gain |
| --- | --- | --- | --- |
| 1 | A zone's fences go only to witnesses. | See above. | 8 hosts pulled an update, where all had. **The p99 hardly moved, so our guess had been wrong.** |
| 2 | A crowd of silent hosts is only asked whether it is there. | Controllers sent about 300 MB a second, of which the living got 60. Each dead host was sent all that it lacked once a second, and that filled the rounds' window. | Updates to the living, 3 to 5 s after the loss: from 31,000 to 53,000 a second, to 90,000 to 150,000. Their pulls of changes: from about 8,000 to 400. |
| 3 | Each fence and loss is proposed once, and losses go 256 at a time. A barrier does not wait for a loss to be logged. | For 4,000 hosts, each replica applied 28,000 fences and 88,000 losses. | 4,000 of each. The applier's longest batch: from 1,353 ms to 285. |
| 4 | A leader whose spare voters have just gone does not hand over for commits of under a second. | It handed over 1.8 s after its election, and so began the wait for the leases again. | No later run had a handover. We do not know whether one would have. |
| 5 | A resumed wait remembers whose change it is, and a count of progress skips a search for each host. | They were 12% and 3% of a controller's CPU. | The first fell to under 4%. The second was not timed apart. |
| 6 | A cold host keeps its place between its pulls. | A host that had been cut off made about 12 pulls, each behind its whole zone. | **None.** The return from the cut took as long. |
| 7 | A witness can list 9,500 dependants, where it could list 256. | A short stall of the leader made the witnesses vouch. They then disowned nobody for 4 s, so the dead had the leader's patience. | The fence came 4.2 s after the election, and not 7.5. The later runs had no such stall before the fence, so only the test of the list shows this. |
| 8 | Resets keep to one snapshot for longer, and a rack shares its place. | Each new snapshot had to go to every rack again. | Fewer bytes than the run before, as above. **No gain in time was shown.** |
| 9 | A dark host pulls each large tenant once before any again. | There were 20 pulls for each host that rejoined. Its first two tenants could keep both of its places for large pulls. | Half of the zone was back 8 s after the cut healed, and not 12. The last hosts were no sooner. |
| 10 | The scheduler takes a write-off for a backlog. | Refusals came with the write-off, when the election's grace had ended. | From 3.3% refused during the loss to none, in one run each. |

Change 2 first applied to any silent host. That cost one distant host a round trip, and `TestARelayedHostThatIsFencedUnderAFloodSoonComesBack` failed. It now needs four in a lane.

## A first start

[One start of `region-zone-returns`](cold-return.md#a-racks-copies) had ended 29 sessions on one machine, and we suspected the loans. We ran that workload and seed, with 520 real hosts, on the machines of 9205.
All 12,000 hosts joined in 16.6 s, and no agent saw its session end. The zone's loss then cost a p99 of 5.3 s and at most 7.4, and its return took 7.3 s. Nothing was refused or dropped, but the run was inconclusive about time.
So loans alone do not cause it. We take it for [the starved hosts of one machine](../bugs/leases/leases-lost-as-fleet-joins.md), but have not shown that. That workload still has no verdict on one machine.

## What is left

- **The slowest change still takes about 10 s.** The leader's machine is full: with three controllers left it also serves racks and clients, and its applier takes up to twice as long as theirs. Try giving it no racks.
- **A cold return is as slow as its slowest machine.** In 9205, four machines had all their hosts back in 12.7 to 16.3 s. The fifth lost 30% of its time to neighbours. Serving a rack together may make that worse here, since its hosts share a thread.
- **A return from a cut shares nothing.** Each host pulls about 900 KB of changes, which is 3.7 GB, or 7 s of these links at best. The checker allows 5 s. Racks could share those in blocks that end at fixed versions.
- **Returns slow other changes**, to a p99 of 13 to 14 s in 9205, and all that run's refusals came then. Some hosts that wait long say that they are cut off, and those notes take up to 15% of the applier.
