# What a zone's return waited for

[The manual](../../docs/design/link.md#a-cold-return) has the design. This follows [the first grant](first-grant.md), whose trace found that healthy hosts held most barriers, just after a change of panel.

Every figure is one run of `half-region-zone-cut` or `-cold` with 240 real hosts, on an AMD EPYC of 32 cores, with [that trace](first-grant.patch) built in. In those, 2,000 of 6,000 hosts return under 2,500 changes a second. **Nothing here has run with 4,000 returning hosts.**

## The syncs, and not the profiles

We guessed that either the profiles or the hosts' syncs were dear. The agent already wrote its files outside the core's lock, so no update waited for a sync directly. But each host wrote two files with five syncs, though only one had changed, and all did so in the same second. The bench's hosts and controllers share a disk.

| a return from a cut | back in, s | most healthy hosts that held a barrier for 300 ms | the machine's wait for its host's processors, s |
| --- | --- | --- | --- |
| As it was | over 8 | 3,894 | 205 |
| The panel changes, but no host saves it | about 3 | 0 | 10 |

The first run had the noisier machine, but earlier runs on quiet ones also had thousands of holders. So profiles cost little. Hosts with disks of their own would not have suffered, but a fleet on shared storage would.

| option | why or why not |
| --- | --- |
| Save only once most saved witnesses have lost their seats | Not built. A zone's loss and return change up to four seats, so the whole fleet would still write at once, only less often. |
| Seat a returned host later | Not built. It only moves the stall. |
| **Each host picks a moment within a minute** | Chosen. It saves at once if its file names no recent witness, and as it stops. A file that has not changed is not written. |

## A rack shares what it missed

After a cut each host pulled about 290 KB, and nearly all of it was the common changes of the widest tenants. Racks already lent each other snapshots, so a replica now cuts those changes into a **segment** whose ends are round versions, and treats it as one more copy. A segment may begin before its host's head, and the host drops that part.

The first design had every replica cut the same blocks. But each replica knows only the lenders that it has served itself, so equal bytes would not have been enough. It is simpler to send a rack to one replica: a cold host asks all, and only its rack's takes the pull. That also avoids a replica that is behind. The kept places in the queue, which [had gained nothing](large-zone.md#what-each-change-gains), are gone.

| | MB that controllers sent to cold hosts | back in, s |
| --- | --- | --- |
| From a cut, with no saves | 586 | about 3 |
| From a cut, with all of this page but its last two sections | 238 | 3.5 |
| From cold, with no saves | 883 | about 3 |
| From cold, likewise | 708 | 3.8 |

**So sharing saves bytes, and no time on one machine.** The later runs waited 75 and 59 s for their host's processors, and the earlier ones 10 and 6. The bytes should matter on separate machines, where a region's zone took 3.7 GB. The segments and the one replica were not timed apart. In the simulation, a rack of ten is sent its changes once or twice.

A replica also looked three times through each tenant's changes for those of one host, and an answer took about 1.5 ms a host. It now looks once.

## Controllers that return too

A returning controller replays only about 1.6 times as fast as the log grows. It needed 8 to 9 s to become a sender after a cut, and 20 s after a power cut, of which 4 s were the load of its snapshot. **That is not mended.** But hosts no longer wait for it.
It passed the leader's refusal on at once, and could not send the update that explains it, so a host that had backed off lost a second at each such controller. The first refusal now ends the back-off. With 100 returning hosts, a tenth had waited 2.2 s for their first update. With 2,000, the last now has it after 1.4 s.

The senders flapped because a follower that paused for 100 ms lost its racks for a second. With three replicas left, two such pauses left the leader alone. That second is now waived when half of those that keep up would be waiting it out. Senders still change several times in a return, but were never the leader alone in the two later runs.

## Against the goals

| | goal, for 4,000 hosts | 2,000 hosts, from a cut | from cold |
| --- | --- | --- | --- |
| Back in, s | 5; 10 | 3.5 | 3.8 |
| p99 in the next 15 s, ms | 500 | **1,017** | **916** |
| Refused | none | none | none |
| The slowest change while the zone and the leader were lost, s | 7 | 6.9 | 6.6 |

At most four hosts held a barrier for 300 ms during a return, so the p99 is no longer the hosts'. It was already 570 to 720 ms in the five seconds before, and the leader's state was up to 300 ms behind its log. We suspect the 100,000 reports of returned VMs, and have no profile that shows it.
Both runs broke Bounded wait, 114 and 8 times, first for creates about 4 s after the loss, which is when the fences are logged. Seven and nine creates failed. Those fail as the zone is written off, before any return, and we have not found why.

The earlier runs that lost a few leases too many have a likely cause. A session that is still catching up asks for no lease, and is fenced after 4 s like any that goes unrenewed. It holds no barrier, its host is dark already, and its new VMs move elsewhere, so we left that. Neither of these two runs had one, and the stall below had 23.

## A long stall

`all-hosts-stall-long` took **16.3 s** to recover, against a goal of 10, on a machine whose hosts were short of CPU. Thousands pulled changes for 11 s. Those pulls go first, so the 169 hosts that were fenced waited that long for theirs.
A less urgent class now gets an eighth of the pace. That build also let a host call its link slow too readily, which may have bred pulls, and now needs 14 KB of recent updates for that. **Neither mend has been timed**, and the stall of 2 s was not run again.

## What the simulation found

The extra datagrams moved every seed, and five stories failed. Three were run with 24 seeds on the earlier code, and two of those failed there too.

| fault | mend |
| --- | --- |
| An update that overtook its grant put off a host's word that it is cut off. | The host remembers that it has yet to say so. |
| A host whose lease was running out asked the witnesses only at its third try. | It asks at its second. |
| Only the replica that a deafened host happened to ask stopped filling its link. | The host says so in every acknowledgement. |
| Nothing repeated the update that a grant needs. | The host asks again after 400 ms. |
| A renewal that met a large change at another replica cost a pull. | It waits for the round. |

`TestAFeedThatFillsASlowLinkCostsOnlyItsTenant` still fails with full updates in 2 of 16 seeds, and did in 1 of 24 before.

## Leases that are lost while loading

`lapse-while-loading` showed in three runs of three, on two cores that other work also used. `large-zone-return` never got past its load there, for the same reason, and neither did one run of its workload at 003a2f96. In one traced run 290 of 300 hosts were late together, so the leader had patience, and yet it fenced 53 of them from 4.5 s on.
It spares only hosts that show life, so those must have said for 4 s that they heard no grant, although the leader was granting them. We have not found where the grants went. A starved host's full socket is the first suspect.
