# Faults on separate machines

These are the bench's runs at 4,000 hosts, up to release 0.2.3. [audit.md](audit.md#runs) has the runs behind [docs/contributing/faults.md](../../docs/contributing/faults.md). The runs of release 0.1.0 are in [scale.md](scale.md#faults).

## Every run

| commit | seed | length | faults | verdict | blind spot |
| --- | --- | --- | --- | --- | --- |
| 93aacb8 | | | power and disks | held | |
| 93aacb8 | | | 21 of the network | held; 4 healthy hosts fenced under 2% loss, and kept their leases | |
| 93aacb8 | | | | void | |
| | | | | cut off, with no record | |
| 09a2131 | 94176070 | 310 s | four power cuts, four slow disks | held; 2,235 of 624,109 changes refused | 7.5 ms |
| 09a2131 | 91181539 | 470 s | eleven partitions, loss, delay | held; 20 healthy hosts fenced, and kept their leases | 4.9 ms |
| 09a2131 | 26953632 | 430 s | two clock steps, a replaced machine, a full disk | held | 4.5 ms |
| 94554ae | 27257583 | 470 s | eleven partitions, loss, delay | held; no host fenced | 4.8 ms |
| 94554ae | 78265455 | 310 s | four power cuts, four slow disks | held; 4,603 of 623,154 changes refused; no host fenced | 7.8 ms |
| 94554ae | 80340186 | 430 s | two clock steps, a replaced machine, a full disk | held; no host fenced | 7.3 ms |
| df28157 | 92466922 | 470 s | eleven partitions, loss, delay | held; 1 healthy host fenced, and kept its lease | 9.6 ms |
| df28157 | 79008805 | 310 s | four power cuts, four slow disks | held; 3,385 of 622,826 changes refused; no host fenced | 14.7 ms |
| df28157 | 79064058 | 430 s | two clock steps, a replaced machine, a full disk | held; no host fenced | 5.2 ms |
| 421971d | 34677678 | 470 s | eleven partitions, loss, delay | held; 2 healthy hosts fenced, and kept their leases | 6.2 ms |
| 421971d | 83183513 | 310 s | four power cuts, four slow disks | held; 2,387 of 623,792 changes refused; no host fenced | 10.4 ms |
| 421971d | 52549664 | 430 s | two clock steps, a replaced machine, a full disk | held; 2 healthy hosts fenced during the load, and kept their leases | 6.3 ms |
| ac0121e | 81977267 | 470 s | eleven partitions, loss, delay | held; no host fenced | 7.4 ms |
| ac0121e | 90754517 | 310 s | four power cuts, four slow disks | held; 5,904 of 623,790 changes refused; no host fenced | 13.7 ms |
| ac0121e | 39503177 | 430 s | two clock steps, a replaced machine, a full disk | held; no host fenced | 7.0 ms |
| 8fe41f9 | 77047633 | 470 s | eleven partitions, loss, delay; all but the first too short | held; 1 healthy host fenced, and kept its lease | 6.2 ms |
| 8fe41f9 | 50179045 | 405 s | eleven partitions, loss, delay | held; 11 healthy hosts fenced, and kept their leases | 6.1 ms |
| 8fe41f9 | 31823191 | 520 s | four power cuts, four slow disks, two clock steps, a full disk, a replaced controller | held; 6,148 of 1,045,423 changes refused; no host fenced | 11.3 ms |

The records of the first four are lost, and only these figures of the slowest change remain. At 09a2131 the only other run was 5 s at 240 hosts with no fault, to try the set-up.
At 94554ae there was no other. Its runs had the same workloads and windows, on new machines of the same kind. The order of the faults was rebuilt from the earlier logs, and all 25 fell inside their windows.
The idle round trip and the kernel filter's trials were not repeated then.
At df28157, 421971d and ac0121e there was no other run either. The workloads, windows and order of faults were the same, each time on new machines.
At 8fe41f9, which is release 0.2.3, there was no other run, and [the windows differed](#what-we-saw-at-8fe41f9). Its column leaves out the run of short faults.

| | 93aacb8 | 09a2131 | 94554ae | df28157 | 421971d | ac0121e | 8fe41f9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Power cut of one controller | 2.8 s | 1.0 s | 1.0 s | 1.7 s | 1.3 s | 1.8 s | 1.9 s |
| Power cut of all three | 14.5 s, 1,683 refused | 13.9 s, 2,235 refused | 14.4 s, 4,603 refused | 18.5 s, 3,385 refused | 19.1 s, 2,258 refused | 22.5 s, 5,904 refused | 23.2 s, 6,148 refused |
| Full disk | 1.3 s | 0.7 s | 0.6 s | 1.1 s | 1.1 s | 1.0 s | 1.1 s |
| Replaced machine | 2.7 s | 2.7 s | 2.7 s | 2.9 s | 2.8 s | 3.0 s | 2.9 s |
| One slow disk | | 3.6 s | 2.5 s | 2.8 s | 12.3 s, 129 refused | 3.2 s | 2.5 s |
| Three slow disks | | 0.5 s | 0.5 s | 0.7 s | 0.6 s | 0.7 s | 0.7 s |
| Partition of one controller | | 3.0 s | 3.1 s | 3.2 s | 4.3 s | 4.4 s | 3.5 s |
| A sixth of the hosts unheard | | 10.6 s | 11.4 s | 11.4 s | 11.5 s | 10.4 s | 11.7 s |
| All hosts cut off | | 11.5 s | 11.6 s | 12.0 s | 12.1 s | 12.2 s | 12.7 s |
| 2% loss | | 3.4 s | 3.3 s | 3.4 s | 3.4 s | 3.4 s | 3.5 s |
| 50 ms of delay | | 2.9 s | 2.2 s | 2.5 s | 2.4 s | 2.5 s | 3.0 s |
| Clock steps | | 0.14 s | 0.17 s | 0.25 s | 0.24 s | 0.25 s | 0.30 s |

Twice as many changes were refused at 94554ae after the power cut of all three. With one trial each we cannot tell a cause from chance, and we did not trace it.

## What we saw at 8fe41f9

- **We spoiled the first run's schedule.** A late step delayed all that followed, so twelve of its thirteen faults began 10 s into their windows and lasted 2 to 4 s instead of 10. The promises held, the slowest change took 3.5 s,
  and one host was fenced under the 2% loss. We ran the network's faults again with a new seed, 30 s apart instead of 35.
- **The other two runs became one,** for want of time: the power cuts and slow disks in their usual windows, then the clock steps, the full disk and the replacement in shorter ones.
  The 25 faults of these two full runs began and ended inside their windows.
- **Ten healthy hosts were fenced when a follower's packets to its peers were lost,** with no loss or delay on the hosts' links. No earlier pass recorded a fence under a partition of one controller.
  About 1,400 hosts left that follower within about 2 s. The ten were among the last 15, and each was summoned and left once. Every other host had a new lease within 0.6 s of leaving.
  The ten had none when the leader fenced them together, 1.15 s after they left. They learned of it at once, and had joined again at the leader within 0.3 s, over 3 s after the cut.
  We did not trace what they waited for. The other trial of that fault fenced none.
- **One host was fenced under the 2% loss.** It gave up two connections in a row, learned of the fence 0.8 s after first leaving, and had joined again 0.8 s later.
  Hosts gave up 1,495 connections after a summons under the loss, and 513 under the 50 ms of delay, which fenced none.
- **A follower that cannot hear its peers was tried twice,** and cost 3.1 and 3.2 s. Striking the controller that the last fault had struck makes sure of a follower.
- **The power cut of all three cost 23.2 s and 6,148 refusals, both the worst so far, and lasted 10 s instead of 9.** We could cut only one machine at a time, so we first stopped the three processes, within 0.3 s of each other.
  The controllers took 0.9 to 2.5 s to start, and a leader was known 4.0 s after the restart. The backlog passed 27,000 changes.
- **No new machine was to be had for the replacement.** We cut the leader's machine off from all the others, cut its power and erased the controller's folder. We removed it from the cluster after 16 s,
  and after 31 s joined an empty controller on that machine, at the same address. It voted within 5 s. While it caught up, the slowest change took 0.9 s.
- **Between faults** the median change took about 80 to 130 ms, and the slowest of each 5 s about 0.3 s. The idle round trip was 0.8 to 3.0 ms, and the load took 22 to 29 s. Other tests were running on the same service.

## What we saw at ac0121e

- **No host was fenced.** The hosts' logs show 4,000 sessions in each run, and no controller logged a fence. The last 15 s of the destroyed controller's log are lost.
- **The power cut of all three cost 22.5 s and 5,904 refusals, both the worst so far.** We cut the power about 1 s earlier than at 421971d and restored it at the same time, so this cut lasted 9 s instead of 8, and those of one controller 6 s instead of 5.
  A leader was known 5.4 s after the restart, against 4.2 s: the controllers took 2.7 to 3.4 s to start, against 1.8 to 2.5 s. The backlog passed 28,000 changes. We did not trace the slower start.
- **The leader's slow disk cost 2.5 s and no refusal,** so the 12.3 s of 421971d did not recur. The 3.2 s is a follower's.
- **One loss of a leader's packets to its peers cost 4.4 s.** The other eight partitions of one controller cost 3.1 to 3.2 s. Seven of the nine hit a leader, among them all three losses of inbound packets, so a follower that cannot hear its peers was not tried.
- **The replacement outlasted its window.** The new machine was slow to start, so its controller joined 111 s after the old one was destroyed and 7 s after the window closed. It voted 6 s later, when the promises about time were on again, and they held.
  While it caught up, the slowest change took 0.5 s. The other 24 faults began and ended inside their windows. The schedule of the power cuts was replaced after the first, since the second would have ended late.
- **Between faults** the median change took 92 to 97 ms, and the slowest of each 5 s about 0.25 s. The idle round trip was 1.1 to 2.7 ms, and the load took 22 to 23 s.
  The driver and one machine of hosts ran Linux 6.18, and the rest 7.3. Other tests were running on the same service.

## What we saw at 421971d

- **The leader's slow disk cost 12.3 s and 129 refusals, against 2.8 s and none at df28157.** For those 10 s the cluster answered about 370 changes a second, against about 1,700, and 16,761 were waiting at the end.
  The leader kept its office. The three controllers told 1,129 requests that they could not reach a majority, which none had done under that fault at df28157.
  The commits between the two change only what runs on hosts, so the fault's cost probably varies this much from trial to trial. A snapshot that competed for the 20 operations would explain it, but the logs do not say, and we did not trace it.
- **Two healthy hosts were fenced with no fault,** 3 s into the third run's load. Both ran on one machine, the one with the longest idle round trip from two of the controllers.
  Each was summoned, left the leader, gave up on a second controller about 0.2 s later, and was fenced within 0.6 s of leaving. Both had joined again 0.3 s after the fence. We did not trace why they were late.
- **The power cut of all three cost 19.1 s, the worst so far.** A leader was known 4.2 s after the restart, and the backlog had passed 18,000 changes.
- **One two-way cut of a leader cost 4.3 s.** The other eight partitions of one controller cost 3.1 s.
- **All 25 faults began and ended inside their windows.** Each step of the schedule waited for the bench's own clock, and none drifted.
  The leader's machine was destroyed 4 s later than at df28157, and replaced after 70 s instead of 65.
- **A full disk stopped the leader after 25 s,** against 14 s at df28157.
- **The idle round trip** was 0.9 to 3.3 ms, and the load took 21 to 22 s.

## What we saw at df28157

- **Nearly everything was slower than at 94554ae, also between faults.** There the median change took 87 ms against 55 ms, and the slowest of each 5 s about 0.22 s against 0.14 s. The load took 21 to 22 s against 17 s.
  We suspect the machines: the commits between the two hardly touch the code that these runs use, and a larger test was running on the same service.
  We did not run 94554ae on these machines, so that is a guess.
- **The power cut of all three cost 18.5 s, the worst so far.** A leader was known 3.5 s after the restart, and the backlog had passed 17,000 changes.
- **The first four partitions drifted late, by up to 2 s,** since each step of the schedule delayed the next. The schedule was replaced during the run, and the other faults kept time.
  The fourth's end was not recorded. Its controller heard the leader again 1.8 s after the window closed, so it may have ended outside it, within the 10 s of grace.
- **The idle round trip** was 1.0 to 2.5 ms: the medians of 200 UDP echoes from each controller to each other machine. At 09a2131 it was 1.4 to 1.8 ms.

## The kernel filter between machines

One fleet at each commit, and each trial once, but for one void trial at ac0121e. The others all passed.

| commit | installed | revocation enforced in | last line to arrive left before the command returned | later lines, none of which arrived |
| --- | --- | --- | --- | --- |
| 09a2131 | the binary, copied in | 14 ms | 7 ms | 1,844 |
| df28157 | the .deb, with `dpkg` | 32 ms | 16 ms | 1,807 |
| 421971d | an earlier .deb, with the binary copied over it; machines of 2 cores instead of 4 | 21 ms | 10 ms | 1,832 |
| ac0121e | the .deb, with `dpkg` | 24 ms | void | void |
| ac0121e, again | the same fleet | 21 ms | 12 ms | 1,833 |
| 8fe41f9 | the .deb, with `dpkg` | 20 ms | 9 ms | 1,817 |

**In the first trial at ac0121e all 3,397 lines arrived, and we had spoiled it.** We began the tenants' trial, which allows everything, 5 s after the revocation, while the receiver still waited for more.
The last line arrived under 2 s after that grant, as TCP's retransmission would have it. The receiver notes only its last line, so that trial says nothing about the 5 s between, except that a new connection timed out in them.
We removed the rule and ran the stream again, leaving the receiver to time out.

In the second, the last line seemed to arrive 208 ms after the command returned. The receiver's clock was 219 ms ahead of the sender's, to within 1 ms by UDP echoes, so it had arrived about 12 ms before.

## What we learned at 09a2131

- **Faults were timed from the bench's own start of the phase**, since a load of uncertain length had once pushed them out of their windows. All 25 began and ended inside theirs.
  Those of the first run came 3 s late, which left its slow disks 1 s of margin.
- **The schedule could not know who would lead**, so most faults hit each controller in turn, and the logs say which led. The leader changed at each loss of inbound packets,
  and all three trials hit a leader. A follower that only cannot hear its peers was first tried at 94554ae, where all three two-way cuts hit a leader instead.
- **Every partition of one controller cost 3.0 s**, within 11 ms, whether it led or not, though a new leader was known within about a second. That looks like a client's timeout. We did not trace it.
- **A full disk stops a controller at its next snapshot**, if that comes before the log's reserve runs out. It took 15 s here, and 82 s in release 0.1.0.
- **An outage's backlog is overload.** Over 14,000 changes were waiting when the three controllers came back, and the cluster refused some with a 429.

## Fences on a slow network

The checker counts lost leases and packets, not fences, so these come from the logs. At 09a2131 all 20 hosts had been [summoned](../decisions/summons.md), and had left their controller.

| fault | connections given up after a summons | hosts fenced |
| --- | --- | --- |
| 2% loss, 10 to 20 ms | 1,821 | 8, one at a time |
| 50 ms, no loss | 459 | 12 at once, all from one follower |

Of the first 8, seven also gave up on a second controller before they were fenced. Of the 12, six did, after 0.52 s, and six learned of the fence from the second, 0.54 s after leaving.
So at 50 ms one move takes about half of the 1.15 s, and a host may abandon it just before it would finish. The median change took 0.7 s under either fault, so the margin was thin for every host.
The promise that a host moves before it can be fenced held on a prompt network only. All 20 joined again within 0.7 s of learning of the fence.

At 94554ae the leader allows longer while its own reads are slow ([lease.md](../decisions/lease.md#slow-reads)). The same two faults, once each:

| fault | connections given up after a summons | hosts fenced |
| --- | --- | --- |
| 2% loss, 10 to 20 ms | 2,018 | 0 |
| 50 ms, no loss | 12 | 0 |

Under loss, hosts moved as often as before and none was fenced. The trial of delay says less, since few hosts moved at all. We did not trace why.

At df28157, once each again:

| fault | connections given up after a summons | hosts fenced |
| --- | --- | --- |
| 2% loss, 10 to 20 ms | 1,107 | 1 |
| 50 ms, no loss | 305 | 0 |

So the longer allowance makes such fences rare, and does not end them. The fenced host left the leader, gave up on a second controller 0.44 s later, and was fenced 0.3 s after that.
It joined again 0.45 s after learning of the fence. The hosts' logs show 4,001 sessions in that run and 4,000 in each of the others, which agrees with one fence.

At 421971d, once each again:

| fault | connections given up after a summons | hosts fenced |
| --- | --- | --- |
| 2% loss, 10 to 20 ms | 1,683 | 2 |
| 50 ms, no loss | 66 | 0 |

One host gave up two connections in a row and the other three. They were fenced 1.0 and 0.8 s after first leaving, and had joined again 0.8 and 0.5 s after the fence.
The hosts' logs show 4,002 sessions in that run, 4,000 in the run of power cuts, and 4,002 in the third, which agrees with the controllers' logs.

At ac0121e, once each again:

| fault | connections given up after a summons | hosts fenced |
| --- | --- | --- |
| 2% loss, 10 to 20 ms | 1,494 | 0 |
| 50 ms, no loss | 152 | 0 |

94554ae had none either, and the two commits after it had one and two, so a single trial does not show that such fences have ended.
At 8fe41f9 [they had not](#what-we-saw-at-8fe41f9).

## Method and results of release 0.2.3

Two runs of `kestrel-peak` (4,000 hosts, 2,000 changes a second) met 25 faults of power, disks, networks and clocks.
**The checker found every promise kept.** No acknowledged change and no lease was lost, and none of 18 million probes was wrongly allowed
or denied. The machines' clocks could have hidden a violation of up to 11.3 ms.
The checker does not count fences. The logs show that [11 healthy hosts were fenced](#fences), and joined again with their leases unbroken.

### Machines and method

Every figure here is of 8fe41f9.
The machines are virtual (AMD EPYC, 2.6 GHz, 4 GB a core, Linux 7.3, transparent huge pages always on), on shared hardware. Their traffic goes through tunnels in user space,
and the median idle round trip from a controller to another machine is 0.8 to 3.0 ms. Such machines vary in speed, and so do the times below.
Three of 8 cores run the controllers, twelve of 4 cores run two workers each, and one of 8 cores runs the driver.

Each run is `kestrel-peak.json` with a fresh seed, a phase of 7 or 9 minutes, and an `outside` fault around each row below.
So every host must keep its lease and its packets throughout. The two promises about time are off during each window and for 10 s after it, which is about 80% of these runs.
lab.md has the other parts' commands, and [the table above](#every-run) has each run, with a third whose faults ended too soon.

```sh
palisade-lab bench with-faults.json --listen 192.0.2.1:7000 --workers 24
```

### Results

A fault lasts 10 s unless its row says otherwise. The time is that of the slowest change to be enforced, over all trials. Between faults it is about 0.3 s, and at worst 0.4 s.

| fault | trials | slowest change |
| --- | --- | --- |
| Power cut of a follower, for 6 s | 1 | 1.7 s |
| Power cut of the leader, for 6 s | 2 | 1.9 s |
| Power cut of all three | 1 | 23.2 s, and 6,148 changes refused with a 429 |
| The leader silent and its disk erased, then replaced by an empty controller 31 s later | 1 | 2.9 s |
| The leader's disk full, until it stops | 1 | 1.1 s |
| A follower's disk at 20 operations a second | 2 | 2.3 s |
| The leader's disk at 20 | 1 | 2.5 s |
| All three disks at 200 | 1 | 0.7 s |
| A follower's or the leader's packets to its peers lost | 2, 1 | 3.5 s |
| The peers' packets to a follower or the leader lost | 2, 1 | 3.2 s |
| A follower or the leader cut off both ways from peers and hosts | 1, 2 | 3.1 s |
| A sixth of the hosts' packets to the controllers lost | 1 | 11.7 s |
| All hosts cut off both ways from the controllers | 1 | 12.7 s |
| 2% loss and 10 to 20 ms of delay on all that the controllers send | 1 | 3.5 s |
| 50 ms of delay on all that the controllers send | 1 | 3.0 s |
| Clocks of controllers and hosts stepped a day, some forward and some back | 2 | 0.3 s |

- No other change was refused, and none went unanswered.
- A power cut kills the controller and drops its unsynced writes. Its machine then resets connections at once, so peers learn of it sooner than of a machine that stays silent, as the replaced one did.
  For the cut of all three, the controllers were frozen within 0.3 s of each other, and then lost power in turn.
- With its disk slow, the leader kept its office, and about 2,900 changes queued. The cost varies: [an earlier trial](#what-we-saw-at-421971d) had some refused with a 429.
- With its disk full, the leader ran on for 24 s in space that its log had reserved. It stopped at its next snapshot, said why, and rejoined once it had room.
- The empty controller ran on the old one's machine, at its address, and voted within 5 s of joining.

#### Fences

A fenced host keeps its lease while it joins again, but goes dark if the quorum is lost in between. Each of these had joined again within 0.9 s of learning of its fence.

| fault | connections given up | healthy hosts fenced |
| --- | --- | --- |
| A follower's packets to its peers lost, in one trial of two | about 1,400 | 10, among the last to leave it. The cause is not traced. |
| 2% loss | 1,495 | 1 |
| 50 ms of delay | 513 | 0 |

No other fault fenced a host.

### The kernel filter between machines

Three controllers and five nftables hosts, one a machine of 4 cores, were set up by the deployment guide, from the release's .deb, installed with `dpkg`.
The machines have no systemd, so the units' commands were run directly; systemd was tested separately.
Each host had one namespace VM, and the routes between hosts had an MTU of 1,500.

| trial | result |
| --- | --- |
| TCP to a port with no rule | Timed out, and connected once a rule allowed it. The next port still timed out. |
| 20 MiB of TCP to an allowed port | Arrived intact over VXLAN, and no datagram was fragmented. |
| A revocation under a TCP stream of 880 stamped lines a second | Enforced in 20 ms. The last line to arrive had left 9 ms before the command returned. None of the 1,817 after it arrived. |
| Two tenants that each allow everything from `0.0.0.0/0` | All 12 connections between them timed out, and all 8 within them worked. |
