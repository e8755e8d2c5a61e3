# A verdict on a region, on one machine

## The problem

Nobody could time `region` on 32 cores. Its first change came after four minutes, if no host had lost its lease in the load by then, and the checker could take over 11 minutes after a collapse.
The bench also caused part of the collapses that it reported. It now gives a verdict on `region --real-hosts 500 --reads 5000` in 222 s.

The bench holds the agents, so a mended bench flatters whichever release runs on it. [This patch](region-on-one-machine.patch) puts the same bench on 0.5.0 (c38107fe). Its only change to the product lets the Go client take another transport.

## Release 0.5.0 on the mended bench

Compare with these, and not with earlier figures. Each is **one run** with seed 101, on a virtual machine of 32 cores. Times are in ms, and leave refused changes out. No run wrongly allowed a packet.

| workload | on the old bench, with other seeds | p50 / p99 | refused | controllers' cores, and GB of one | verdict | the run took |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel-peak --duration 20s` | p99 50 | 13 / 46 | 0 | 6.4; 1.2 | held | 52 s |
| The same for 15 s, at `--rate 10000` | p99 200 to 420 | 76 / 171 | 0 | 8.1; 1.4 | inconclusive | 45 s |
| `packed-turnover` | 31% refused; p50 5,800 | 237 / 3,488; p99 348 before the burst, and 363 at the end | 1.9% | 10.3; 1.7 | Bounded wait broke 9 times | 65 s |
| `region --hosts 6000 --rate 2500 --real-hosts 500` | p50 8,600 at the end; no verdict | 333 / 5,518; p99 1,440 in the first phase, and 991 for reads | 5.3% | 12.1; 8.5 | inconclusive | 149 s |
| `region --real-hosts 500 --reads 5000` | failed while loading | 1,010 / 12,869; p99 778 for reads | 38% | 13.1; 12.3 | 411 healthy leases lost, the first during the join | 222 s |
| `half-region-zone-cold --real-hosts 240` | | 101 / 5,880 during the loss, and p99 530 after it; back in 4.1 s | 0 | 10.9; 7.7 | Bounded wait and Revocations never queue broke | 111 s |
| `flood-changes` | | 6,289 a second at best, and 4,650 of 25,155 in the flood; p99 391 to refuse; recovered in 0.2 s | | 3.0; 1.0 | the same two broke | 72 s |

**Most of `packed-turnover`'s collapse was the bench's.** Its mends were timed together, so which did most is not known.
The full region, both `kestrel-peak` rows and `packed-turnover` ran before the last two changes below. Those alter only the load and the join of a run with stubs. `ovn-match --filter kernel` was not run.

## The time to the first change

| seconds, for `region` | load | join |
| --- | --- | --- |
| At first, with three controllers on 16 cores | 99 | 138 |
| Stubs start warm; five controllers on 32 cores, and a state that is later than 0.5.0's | 84 | 51 |
| One change for most tenants, and 100 hosts of a worker start at once | 72 | 37 |

### Stubs and snapshots

| option | verdict |
| --- | --- |
| A pull says that it wants no snapshots | No. The controllers would have a case for the bench. |
| The agent skips those parts of an answer | No. That is the bench's code in the agent, and a zone's return would then cost less than a real one. |
| **The stub's filter begins at the load's last version** | The agent continues from there, as after a restart. The bench must write two fields of its memo, and a test fails if a stub pulls a reset. |

A stub still pulls a tenant that is new to it, and everything after a reboot. That is the controllers' real work.

### The join

We expected warm stubs to make the join quick and safe. It still took 51 s, and hosts lost leases in it, since all 12,000 started at once and a worker stalled for 6.8 s. With 100 of a worker's hosts at once it took 37 s, and hosts still lost leases.
In a profile of 8,000 joining hosts, two thirds of the applier's time went to reviewing operations. Each report of a VM reviews its whole operation, and the load made those of 1,000 creates.
So a cold load now makes changes of 125 edits, and 25 hosts of a worker start at once. Since then, two runs of 6,000 hosts have joined in 9 and 15 s with no healthy lease lost. The full region was not run again.

### The cache

[Stub hosts](stub-hosts.md) rejected one because formats change. The key is now a hash of the programs themselves and of all that the load is made from, so a changed format only misses.
A run that saves a load also restarts its controllers, so that it measures the same as the runs that find it. That costs time and gigabytes, so the cache is used only with `--cache`. It was not timed at a region's size.

## The driver

The driver's profile had `net/http`'s HTTP/2 client, with its goroutine for each request and its table of headers, and the decoding of pages. It now has a small transport under the real client, decodes only objects whose text is new to it, and wakes at most 4,000 times a second to send.
At 6,000 reads and 200 changes a second it fell from 2.0 cores to 1.4, while the controllers took 3.4 in both runs. That machine was busy. The three changes were not timed apart.

We had hoped for much more. What remains is flat: a fifth is system calls, and a seventh Go's scheduler. Each of 64 clients has a connection to each controller, so few writes share a call. Fewer connections would also make the controllers' work cheaper than real tenants would, so they stayed.
The transport's headers are never indexed, which a real client's are. Its effect on a controller's cost did not show.

## The checker

Each late change and dropped packet walked all the sheds of its tenant, and for each shed all faults. Every lease that a stall explains is one more fault. Sheds, faults and stalls are now indexed once, the search for a wait's excuse stops once it has one, and one tenant's waits and reads use all cores.
On the record of a collapse with 16,790 violations, the old and new checkers gave the same result, byte for byte. With 3,000 more sheds and 600 more faults in it, the new one took 2.4 s, and the old was stopped after 15 minutes.
A region's 575,000 changes and 3 million probes take 8 s.

## The other mends

| fault | now |
| --- | --- |
| Racks were dealt whole, so one worker could have twice the hosts. | The racks that are too few to go round are split. Real hosts and stubs are dealt apart. |
| A limit on memory left an eighth of the live heap as room. | There is no limit, and the room is at least half. |
| Witnesses shared starved workers. | Five hosts start first, in a worker of their own. The oldest sessions get the seats, so the product needs no word of it. |
| Refused deletes drained the pool. | One more delete goes beside each later one, until as many deletes as creates have been refused. |
| A slow create's time included the bench's reads of its VMs. | Those run beside it. |

## Floods

Four times "the most that it can serve" depends on the build, so a fixed rate would soon be wrong, and a ramp would itself be an overload. The bench keeps a fixed number of requests unanswered for 6 s, and counts the answers.
That still overloads 0.5.0 a little: 4% of those changes were refused, and the first broken waits are in that phase.

A fault begins only once the bench has asked who the witnesses are, and told every worker. With 20,000 hosts that took 0.4 s of a pause of 2 s, so read `lasted_s`.
