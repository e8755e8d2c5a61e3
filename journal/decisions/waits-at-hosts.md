# What a barrier waits for on its way to hosts

## The problem

In [a whole region](../measurements/where-time-goes.md) the first barrier took 67 ms and the second 45, on a network whose round trip is 4 ms. We took the rounds for the cause, and were mostly wrong.

## The roofline

A region's largest tenants make hundreds of changes a second that concern every host. So rounds never pause, and all changes share them. The cost is set by the length of a round, P, and not by the changes.

| one round of 12,000 hosts in 300 racks | least | measured |
| --- | --- | --- |
| The controllers' datagrams | 300 each way | As many, and a few for late answers |
| Datagrams within racks | 23,400 | The same |
| A controller's CPU for a host | 1 µs, for two uses of the cipher and a few overlapped misses | 4.6 µs, with its share of system calls and renewals |
| Bytes for a host | 103, and its edits | About 250, by the controllers' totals |
| A packed host's CPU | [19 µs](../measurements/host-apply.md#the-roofline) and its edits | 80 to 125 µs on those machines, a third of it edits |

A wide barrier waits for P, for the slowest rack's trip, and for the advance's commit. That trip is 11 ms to the slowest machine, and 4 more for the 40 hosts that share one thread.
With P at 10 ms and a commit at 8, the limit is about 35 ms. The 67 were roughly 22 for P, 15 for the trip and 30 for the commit.

Execution traces showed two more things. A lane or a step waited 0.2 to 1 ms for a processor each time that it woke. And a busy follower's applier woke only 22 to 100 times a second, so its racks heard of a change tens of milliseconds after the others.

## Rounds stay as they were

`BenchmarkWaits` plays one real lane against modelled hosts on a virtual clock, so its figures repeat exactly. [The patch](waits-at-hosts.patch) drops rounds for one queue of racks, and can stretch a round to a multiple of the usual trip.
Each cell is a wide barrier's p50 / p99 in ms, and thousands of updates a second.

| | `region` | `packed` | `lossy` | `slow` |
| --- | --- | --- | --- | --- |
| **Rounds, which stay** | 33.7 / 51.1; 43 | 14.8 / 20.8; 51 | 10.4 / 23.6; 59 | 88 / 110; 13 |
| A queue of racks, each with up to two bundles out | 28.6 / 45.7; 77 | 22.5 / 30.6; 61 | 10.0 / 20.6; 59 | 142 / 164; 15 |
| Stretched to 1.5 trips | 30.8 / 46.8; 50 | 17.0 / 26.5; 55 | 10.0 / 20.6; 59 | 134 / 146; 15 |
| To 2 trips, with one bundle for a slow rack | 34.7 / 53.2; 39 | 15.0 / 21.5; 53 | 10.3 / 23.8; 59 | 92 / 115; 15 |

To begin a round with a half of the answers missing, in place of an eighth, gave 31.2 / 48.7 in `region`, 17.4 / 28.9 in `packed` and 139 / 175 in `slow`.

The queue gains 5 ms in a region, for 78% more updates. Where hosts are short of CPU it loses far more, since a second bundle only waits behind the first. **The slowest rack's trip sets a barrier, and no order of racks shortens that.**

## Waits that were removed

| wait | what replaced it | its gain by itself |
| --- | --- | --- |
| **A grant waited for each host that was loading its tenant,** for up to 5 s. | It waits only if the tenant was shed, or after a restore. A host starts no VM of a tenant that it is loading, so the wait protected nothing. | Not timed alone. By arithmetic, hosts begin 14 loads a second of a region's three tenants after the largest, each of about a megabyte. |
| **Every tenant waited for a neighbour's large change,** since a host acknowledged one head. | The host also says how far its other tenants have got. It sets a large edit aside, and the kernel filter prepares it beside their updates. | In the simulation, a neighbour is confirmed within 300 ms while the host needs 1.5 s. Not timed on a quiet machine. |
| The kernel filter staged only an edit's trees. | It stages the whole next store. | `BenchmarkAStagedSwap`: other updates wait 1.0 ms, against 12.6. The swap's whole work fell from 27 ms to 21. |
| A datagram that was lost within a rack cost a round. | The relay repeats it. | In the simulation the update comes again within 5 ms. `kestrel-lossy` was not timed. |
| A lagging follower kept its racks until it was 80 ms behind, and their new sender began from heads that were up to 200 ms old. | The leader passes the heads on, and so can afford to move racks at about 45 ms. | Only tests show it. In one run a follower was over 45 ms behind in two samples of five. |
| A step slept for 1 ms after its work, which itself took up to 2. | Its work counts towards that. | Up to 1 ms, on the sender and again on the leader. Not timed. |
| One of four lanes had 108 racks, and the others 64. | Racks are dealt 16 at a time. | Not timed. |

## Work that was removed

| change | its gain by itself |
| --- | --- |
| A routine renewal's answer goes with the round that is due. | By count, up to 24,000 datagrams a second at a region's controllers, where all its rounds took 27,000. |
| A lane reads a host's id from its link, and sifts its tenants without branches. | In the profiles of two regions, hearing an acknowledgement fell from 0.8 µs to 0.2, and sifting from 0.66 to 0.39. |
| A pull's key comes from the edition. | It had been a third of what lanes allocated. |
| A table merges a list's entries in one pass. | `BenchmarkColdListSwap`, on a busy machine: 743 µs before, and 455 to 615 after. |

With the first two, and the deal of racks, a lane's CPU for an update fell from 7.8 µs to 4.6. Rounds clock themselves, so hosts then got 760,000 updates a second where they had got 420,000, and lanes took as much CPU as before. Those two runs were on different machines, with other changes between them.

## Where it stands

A later region, at 4d38f63b, refused nothing in its steady phase, and its first barrier still took 83 ms. Its hosts' machines lost 21% of their time to neighbours, and a stalled worker held the last host of 211 of 331 wide changes. So that run cannot show what these changes gain.

## What went wrong

- **To stop waiting for new loads made a large job stall the leader.** The planner had stopped at the first loading host. It now went through all of them for each pending grant, and a job of 30,000 VMs has thousands. Barriers took seconds. Hosts that have shed a tenant now have an index of their own.
- The relay first repeated any update of up to two packets. That pushed a starved host into a pull, so the lane now says whether a bundle is light enough.
- A follower's distance was first the least round trip ever. The count of crossings, whose network slows down, then lost its senders in each zone.

## Not built

- **A new tenant's snapshot in the update.** It would save a small tenant's create one pull, or 2% of the controllers' CPU. But lanes would then build snapshots, while every rack waited.
- **A profile that says only what changed.** Encoding profiles is 0.4% of a region's controllers' CPU, and at most 4% of its hosts'.
- **A chain through the rack, in place of the relay's star.** It would nearly halve the datagrams of packed hosts, and make real ones wait for each other.
- **A large job's snapshots from neighbours.** 30,000 new VMs bring their tenant to about 9,500 hosts, which pull some 2.7 GB from the controllers. That is the next limit of the job.
