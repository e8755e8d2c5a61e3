# The simulation

## The problem

The protocol's dangerous moments last milliseconds and need two or three faults at once: a pause between two calls of the
filter, witnesses cut off just as a fence is logged, a rollback beside a deposed leader. A real run meets a few faults a minute
and cannot be replayed. A model can be searched whole, but is not the code. So the product's own cores run in one goroutine,
on simulated time, and a seed decides everything.

## Decisions

**Events, not goroutines.** Every core takes the time as an argument and returns its effects, so a heap of events drives them.
Running the real daemons under `testing/synctest` would cover more code, but the Go scheduler would then choose the order, and a
seed would not replay. That was not built.

**A pause inside a call.** The lease must survive a pause of the agent at any instruction. The simulated filter can, just before
or after any call, run the rest of the world for some seconds from inside that call. This needs no coroutine and no change to the
agent. Calls nest on one stack, so one agent at most is frozen that way at a time.

**Health comes from the faults alone.** Had a host counted as healthy once it held a lease again, a host that never recovered
would never have been owed anything. It counts as healthy after 5 s free of faults with the controllers well, whatever it holds.

**Few kinds of fault a seed, and ambushes.** Each seed draws from a small part of the menu, so that faults of one kind pile up.
It also strikes within moments of a fence, a join, a loss or a change of panel.

**Stamps from the log.** A change counts as confirmed at the instant when the first replica applies the command that confirms it.
No client could hear sooner, so the checker gets the tightest times.

## Is it sharp enough?

Seeds of 0 to 999 that failed with each mutant on, at 07561cc:

| Mutant | Seeds | Mutant | Seeds |
| --- | --- | --- | --- |
| established-not-judged | 750 | no-restarted-voter-rule | 7 |
| no-barrier | 710 | lease-without-read | 6 |
| facts-intersected | 295 | lease-from-receipt | 5 |
| early-reuse | 130 | vouch-after-restart | 5 |
| floor-and-head-only | 38 | ack-before-apply | 4 |
| fence-skips-witnesses | 22 | fence-skips-old-panel, mixed-vouches | 3 each |

With the time to suspect a host raised to 3.5 s, 6 of 500 seeds broke Bounded wait, so that check is alive too.

Three things were not sharp at first.

- **`floor-and-head-only` survived 1,500 seeds.** One firewall asks only for *some* choice of instants, and the checker could
  nearly always assume that the regrant had already happened. A load aimed at it, a regrant together with another revocation,
  caught it in 1 seed of 1,500. What worked was to judge the packets a second time with each step pinned to the instant when the
  floor moved, which is the design's own argument for the promise: 36 of 1,000.
- **`vouch-after-restart` survived 1,500 seeds, rightly.** A restarted agent has no witness key until a replica has spoken to it,
  after a linearizable read, so the mutant changed nothing. It now also keeps the key across the restart.
- **Loads in pieces and catch-ups by snapshot never ran.** Simulated tenants are far below 128 KiB, and runs rarely outlast 30 s
  of history. Both limits became settings, which seeds draw as low as 40 bytes and 2 s.

## Faults found

A seed replays only on the commit that it was found at, since any change shifts the draws. The first three rows were found before
the simulation's first commit.

| Seed | What happened | Outcome |
| --- | --- | --- |
| 6238 | After an outage the new leader waited 1.25 s before it fenced, and agents paused up to 1.5 s between tries. Two healthy hosts were fenced. In a second outage one went dark. | Fixed in 68548b1: the leader's patience grows with the time for which it could not be reached. |
| 3652, 6238 | A fenced witness lost its seat at once, though it was about to join again. A panel of three shrank to one, whose death would have stalled every barrier. | Fixed in 68548b1: with no one to take the seat, it stays until the lease is lost. |
| 1178, 2650 | A paused follower got its healthy hosts fenced: an agent needs up to 2.2 s to leave a silent controller. They joined again in time, unless the quorum went in that moment. | Left at first, and fixed in b29e02c; see [summons.md](summons.md). |
| 14459 at 77e676b | A join that was in flight when its machine was stopped reached the log after the host was declared off. The dead machine came back to life in the ledger, became the only witness, and every barrier waited for ever. | Fixed in bcd8654: declaring a host off voids the joins asked before. |
| 1031862, 1035400, 1044992, 1045331 at 251dfd1 | One fault cost a healthy host its lease. A follower heard its leader but was not heard. It kept sending updates, so its agents took it for busy and stayed, though their joins went nowhere and, once they were fenced, no witness would help. The patience for a busy controller was new: it had just been added for load. | Fixed in 35718ec: a fenced host has no such patience. |
| 1003553, 1024407, 1032653 at 251dfd1 | The agent's word that it had prepared a tenant was lost, and nothing repeated it. The host stayed loading, and joined and was fenced for ever. | Fixed in 35718ec: a fenced host says it again. |
| 1011904 at 251dfd1 | A timeout, a pause before dialling and a pause before joining added up: the host had no lease until 5.9 s after its fault had ended. | Fixed in 35718ec: time spent reaching a controller counts towards the last pause. |
| 3006373 and 17 more at 933fd0a, without the excuse | A host was fenced for its controller's fault, and a second fault left it dark. | Fixed in b29e02c. |
| 3003815 at 024bced | The same, with controllers too slow to summon it. | Fixed in 88aed60 and ae4a50d. |
| 5113846 at 88aed60 | A slow host that came and went restarted the wait for many quiet hosts, so it had no bound. | Fixed in ae4a50d: the wait counts from the debt. |
| 5113870 at 88aed60 | A dark host's Prepared was lost, and only a fence made it say that again. | Fixed in ae4a50d: it goes with each renewal. |
| 6316844 at ae4a50d | A VM was moved off a lost host to a silent one, which then held up an older revocation for a second lease. | Fixed in 277ad66: a barrier waits for no host that came to the tenant later. |
| 3001535 at 277ad66 | One lost message made a summoned host reconnect to the same controller, which started a long load over. | Fixed: it stays with a controller that summons and is heard. |
| 3006214, 3007135, 6229101, 7201898, 7208979, 7302488, 7303695, 8045322, on builds between ae4a50d and f14e20b | A host was not served a second after an outage. It was waiting patiently on a connection that was lost. | Shorter waits, in 277ad66, 06ee799 and f14e20b. |
| 107479 at 07561cc, 1039646 at 251dfd1, 2026909 at 56e5f8c | False alarms of the checker. | See [checker.md](checker.md). |

None of them let a packet through wrongly. The nine seeds at 251dfd1 came from a run of 45,793, so the rarer kinds show once in
10,000 to 50,000 seeds, and the fixed seeds of `make test` would never meet them. Each passed once the fixes were applied to that commit.
Since a seed does not survive other changes, the list of them in `make test` guarded nothing, and is gone. The faults are scripted tests in
`rollout`, `replica` and `lab/sim`. The last kind plays a story on the simulated cluster, under all of its checks.

For a time the simulation excused a host that one fault of the controllers got fenced when a second overlapped it. That hid a fault of the product, and the excuse is gone.

Seed 249 showed a limit, not a fault. A clone took the only seat of a one-host fleet and was then stopped, and barriers waited
until the host was declared off. The simulated operator now stops both machines and declares the host off.

## The long run

At 56e5f8c, `palisade-lab sim --seed 2000000 --count 100000`, in 20 parts on 12 shared cores, took 17 minutes. It covered 944 simulated
hours, 7.4 million changes and 191 million packets, of which 62 million had to pass and 42 million to be dropped. One seed failed,
2026909, by the checker's mistake; it passes on that commit with the checker corrected.

| Path | Seeds | Path | Seeds |
| --- | --- | --- | --- |
| a host acknowledged while loading | 63,524 | a host fell behind the history | 14,866 |
| witnesses extended a lease | 59,745 | a clone was refused | 9,135 |
| an address went to another tenant | 42,778 | two controllers believed that they led | 8,453 |
| the panel changed | 41,519 | a replica was sent a snapshot | 6,093 |
| a packet was delivered after over a lease | 38,874 | a healthy host outlasted a lease with no controller | 3,832 |
| a lease was waited out | 22,113 | a healthy host was fenced | 1,452 |

At f14e20b, with no excuse for a fenced host and with late replicas, slow loads and TCP's pauses, the 120,000 seeds from 9000000 all passed: 1,137 simulated hours,
9.4 million changes and 241 million packets. A healthy host was fenced in one. `make mutants` caught all 13.

A controller is paused only between events, never inside one as an agent is. The simulation therefore cannot find a fault that
needs a controller to stall between reading its clock and using the reading.

## Wrong guesses of the simulation

- A flushed filter took a lease that the agent had asked for under its old token (seed 68). A real filter starts its new life only
  when its state is read, and refuses other calls until then. The simulated one now does too.
- Packets came from a host where the record had no such VM (seed 174). The controllers move a VM that a lost host never ran, also
  when the host is declared off, and the record had left that move out.
- The fault of slow loads moved VMs while their host was away, until a tenant had 19 kB. In pieces of 40 bytes that took 4.8 s to send, and the host missed its 5 s to recover
  (seed 4116685). The fault now stops moving a tenant that has over 100 pieces.
- The check for a quick return wanted a lease from a host that was already being sent its snapshots, in such pieces (seed 3004657). It now takes the snapshots for service.

## The runs before release 0.2.0

| commit | seeds | failed |
| --- | --- | --- |
| 09a2131 | 100,000 from 81400000 | 81459894: [a fence behind slow reads](lease.md#slow-reads) |
| ec6ba77 | 200,000 from 92000000 | 92171362: [a load that outlasts its session](lease.md#a-load-that-outlasts-its-session); 92104255: the check's own fault |
| 07f85f9 | 200,000 from 37000000 | none |
| 94554ae | 200,000 from 58000000 | none |

None of the three let a packet through wrongly.

## The runs for release 0.2.1

At df28157 the 200,000 seeds from 399903703, a base drawn at random, all passed at the first try. They took 9 minutes on four machines of 8 cores: 1,894 simulated hours,
15.6 million changes and 402 million packets, of which 132 million had to pass and 87 million to be dropped. Most of that release's fixes are in the nftables filter,
the VM drivers and the package, which the simulation leaves out.

At 21818dd, **one of the 200,000 seeds from 1599324350 failed**. That base was drawn at random too, and each seed was run once, in 9 minutes on four such machines: 1,893 simulated hours,
15.6 million changes and 401 million packets, of which 132 million had to pass and 87 million to be dropped. No packet passed wrongly, and no change was lost.

### Seed 1599383454 misses bounded wait

It replays at 21818dd with `palisade-lab sim --seed 1599383454 --trace`.

| seconds | |
| --- | --- |
| 18.12 to 26.70 | The controllers are cut from the hosts. |
| 24.76 | One host's filter is flushed. |
| 26.96 | The other seven hosts are all served again. |
| 28.67 | The flushed host joins as a new session, 2 s after the cut ended. |
| 33.81 | Its old session is lost, 5.14 s after that join, and its two tenants' barriers clear. |

So one host held a barrier for 7.1 s after the cut, and for 6.85 s after the others were back, against the promised 6.5 s. The checker excuses changes that are sent within 6 s
of a controllers' fault. It reported one that was sent 8 ms later and waited 1.113 s, where it allows 1 s. Other seeds could have such a wait and pass.

The times suggest that the old session's lease was waited out from the join, and not from an earlier fence. The leader is patient with the stragglers of a mass return, which may be why.
That was half of it. The join itself came late because the keys that open a summons were kept only in the filter: after the flush the agent could not read the controllers' call, and sat out a dial.
It now keeps them. The same seed joins at 26.77 s and passes, with the check unchanged, and `TestAHostFlushedInAnOutageIsServedSoonAfterIt` fails without the change.

A host that reboots in an outage has no keys either, and still finds a controller at its own pace. And a dead one is fenced up to 3 s later after an outage, as after an election, which the guarantees had said only of elections.

### The fix and its two sentences, measured

The seed's faults differ after that earlier join, so its pass shows little. The scripted test is the evidence: with the fix taken out again, all six of its seeds fail.

Old keys cannot make a packet pass or a change be confirmed. They are used only to read a summons, which prompts a renewal or a dial to a controller that the agent already knows.
A key depends on the secret, the seat and the host, not on the panel. After a restore the old epoch's summonses are heeded until the new one has a panel, but its updates are still refused.

The checker excuses 6 s after an outage, so random seeds do not hold the product to the two sentences that 421971d put in the guarantees. Scripts did, on seeds 0 to 99 with three voters and eight hosts. They are not in the repository.

| story | stated | median | longest | over |
| --- | --- | --- | --- | --- |
| A host dies while all are cut from the controllers for 12 to 16 s. A barrier begins 3 s after the cut. | 6.5 s | 6.39 s | **6.63 s** | 15 |
| The same, 4 s after | 6.5 s | 5.47 s | 6.42 s | 0 |
| The same in a power cut, 3 s after the election | 6.5 s | 6.34 s | 6.47 s | 0 |
| A host is flushed in a cut of 40 to 55 s. Time from its end to a lease. | 1 s | 0.15 s | 0.37 s | 0 |
| The same, and its agent restarts | 1 s | 0.83 s | **3.35 s** | 32 |
| The host reboots instead | 4.5 s | 0.85 s | 3.40 s | 0 |
| The same, and one controller stays cut off | 4.5 s | 1.81 s | **7.87 s** | 16 |

So as of 421971d both sentences were a little too strong. The leader's 3 s run from when it hears the witnesses again, not from the end of the cut. The 4.5 s are one dial and one pause,
and each controller that stays silent can cost as much again. And the kept keys are in memory, so a flushed host whose agent restarts is like one that rebooted.

### The run at 421971d

**Two of the 200,000 seeds from 2370348518 failed.** The base was drawn at random and each seed run once, in under 8 minutes on four machines of 8 cores: 1,896 simulated hours,
15.6 million changes and 403 million packets, of which 132 million had to pass and 87 million to be dropped. No packet passed wrongly, and no change was lost.

In both, a healthy host of a silent controller still lacked a change after 1 s. Both fail in the same way at 21818dd, so the fix is not the cause.

| seed | the controller falls silent | the last reachable host of any other controller fails | the change is logged |
| --- | --- | --- | --- |
| 2370404307 | 7.94 s, cut from the hosts | 8.50 s, cut off | 8.24 s |
| 2370433151 | 11.99 s, paused | 12.19 s, powered off | 12.57 s |

Both are among the quarter of seeds in which a firewall stops the controllers' datagrams, so no host was left to pass a summons on. The guarantees list that as a known gap, and allow 2 s.
The check excuses it only if no such host exists when the controller's fault begins. The runs stop at the failure, so they do not show that the 2 s were kept. Neither the product nor the check was changed.

## The runs for release 0.2.2

At 160dfe8 the 120,000 seeds from 1375934425, a base drawn at random, all passed at the first try. They took under 8 minutes on three machines of 8 cores: 1,136 simulated hours,
9.4 million changes and 241 million packets, of which 79 million had to pass and 52 million to be dropped.
Seeds 2370404307 and 2370433151 pass there too. That shows little, since both the draws and the check have changed.

### The check of spread was replaced

It was changed after those two seeds failed (bb08649, 159a499), so it was reviewed apart from that work.

| behind a firewall | old limit | new limit |
| --- | --- | --- |
| A host of another controller stays healthy | 1 s | 1 s |
| All such hosts have had a fault since the silence began | 1 s | 2 s |
| There was none | not checked | 2 s |
| Either of the last two, for a change logged 2 s or more into the silence | as above | 1 s |

The old check was wrong in the second row, where the guarantees already allowed 2 s. Only that row is looser, and without a firewall nothing changed. The third row found a real miss of 2.15 s, mended in 159a499.
Some slack remains. The 2 s run from the change, not from the silence, and a fault of any kind rules a host out as a messenger.

### A limit on summonses that cost the second

Since 490163d the leader lists a late host 15 times running, and then once in 400 ms. A host needs two summonses to leave a controller, one to test it and one to go, so at that pace it can take over 1 s.
The allowance comes back only with time, and a host uses it up when its controllers are at fault too. No random seed showed this.

A script did. It is "the cut follows the host" of `TestHostsLeaveASilentControllerThoughItHasThemAll` with 30 cuts in place of 5, on seeds 0 to 99, and is not in the repository.
Each cell gives the seeds in which a change took over 1 s to reach the healthy host, and the longest time.

| from the host's move to the next cut | 160dfe8 | with no limit | with one listing in 200 ms |
| --- | --- | --- | --- |
| 50 ms | **5**, 1.15 s | 0, 0.83 s | 0, 0.83 s |
| 200 ms | **24**, 1.32 s | 0, 0.81 s | 0, 0.81 s |
| 500 ms | **1**, 1.09 s | 0, 0.81 s | 0, 0.81 s |
| 1 s | 0, 0.79 s | 0, 0.79 s | 0, 0.79 s |

The earliest miss was at the tenth cut. No host was fenced, and no packet passed wrongly.
In a second script a host took 450 ms over each message for 5 s, and recovered just as its controller was cut off. A fence followed in 55 of 100 seeds, against 24 of 99 with no limit.
With half a second between the two, none did.

Since 1681503 the limit applies only while over 32 hosts are late, and that test has the 30 cuts. A larger group whose controllers fail so often would still meet it. The simulation has at most 8 hosts, so it no longer reaches the limit.

### The later runs

| commit | seeds | failed |
| --- | --- | --- |
| 490163d | 100,000 from 844000000 | 844041064: [an acknowledgement from before the outage](summons.md#an-acknowledgement-from-before-the-outage), addressed in 6e076e2 |
| 1683634 | 60,000 from 955000000 | none |
| ac0121e | 50,000 from 166000000 | none |
| ac0121e | 120,000 from 1349349148 | **1349441027**, below |

The last base was drawn at random, and each seed run once, in under 9 minutes on three machines of 8 cores: 1,136 simulated hours, 9.4 million changes and 241 million packets, of which 79 million had to pass and 52 million to be dropped.
No packet passed wrongly, and no change was lost. Seeds 844041064, 2370404307 and 2370433151 pass at ac0121e, which shows little, since any change can shift the draws.

### Seed 1349441027 drops one allowed datagram

It replays at ac0121e with `palisade-lab sim --seed 1349441027 --trace`, and is mended in a53328c. Its only faults until then are slow loads, which move VMs from host to host. No one is fenced.

| seconds | |
| --- | --- |
| 12.99 | The responder moves to host-6. Its rules let it open any flow. |
| 13.69 | They are narrowed to UDP ports 80 and 81. |
| 13.80 | The initiator moves to host-3. That is confirmed at 13.858 s. |
| 13.859 | It sends again on an old flow, from UDP port 2426 to 81, which every version allows. Host-6 denies it by policy. |

**The drop is real, and is the userspace filter's.** The trace shows no packets, so we read the record and the filter's flow tables in a debugger, at 2df1e39, where the seed fails in the same way.

| seconds | packet | |
| --- | --- | --- |
| 13.051 | 1628 | The responder, just moved, answers from port 81 to 2426. Host-6 has no record of the flow. Its rules allow that as a new one, so it records the responder as the initiator. |
| 13.055 | | The answer is dropped at host-4, which the initiator is about to leave. So no host of the initiator ever hears the peer, and none becomes sure of the direction. |
| 13.19 | 1679, 1682, 1687 | The initiator's datagrams are delivered, as replies of the reversed flow. Host-6 marks its record as sure. |
| 13.863 | 1774 | The rules have been narrowed. Host-6 judges the datagram as part of a flow to port 2426, and denies it. |
| 14.779 | 1628 | A stray copy of the answer reaches host-4, and is dropped too. |

The seed lost one datagram only because it sent no more. `judgeReceived` renewed the record on each refusal, and the debugger showed it doing so for 1774.
By the code, the flow stayed shut until it had been silent for 3 minutes, changed its port, or the responder's host forgot it. Nothing passed wrongly.

**The checker knew this case and meant to excuse it; it reported it by accident.** It takes packets in the order of their ends, and dates a dropped packet by its last copy.
So it met 1628, which marked the flow as possibly reversed, only after 1774. With that copy dated 13.055 s in the debugger, and nothing else changed, the seed passes.
The promise has no such exception, so other seeds may have passed with the same drop.

### The mend, and a fault in the kernel filter too

The first sketch was to turn any record that the rules refuse, if the sender's host guesses that its VM is the initiator. That goes too far.
A responder whose host has rebooted makes the same guess, and its replies would then outlive a revocation, which `TestResponderMaySpeakFirstAfterEitherHostReboots` forbids.
The real error came earlier, at 13.19 s: host-6 became sure on packets that contradicted its record. Now another host's guess makes no initiator sure, and only a record that is not sure is turned.

We had read the kernel filter as free of the fault. It passed the seed's case, and failed a simpler one. If the responder's early answer *arrives*, the initiator's host turns its own good
record, and drops its VM's packets once the reverse direction is refused, for TCP as for UDP. Now a flow that no SYN turned also passes the way that it was first seen.
The first version of that turned the record back. It passed the suite, but by reading had a race: a packet on another core could be judged by egress alone and then be taken for a judged reply. So the record stays turned, and such packets get a verdict each.

| case in `TestConformance` | userspace, before | nftables, before | both, and mixed, after |
| --- | --- | --- | --- |
| `LostAnswerReversesNoFlow`, the seed's | **drops** | passes | passes |
| `EarlyAnswerReversesNoFlow` | passes | **drops** | passes |
| `ForgottenInitiatorKeepsItsDirection`, `DisputedFlowNeedsARule` | passes | passes | passes |

The price is that a flow whose direction is in dispute lives while either direction is allowed. Each packet is still allowed as a flow's first would be.

One more fault turned up, as old as the handling of stray segments. If a kernel host had let in a server's stray segment, and the client then connected on those ports and
completed the handshake before the server sent again, both hosts kept the server as the initiator. The connection then lived by the server's rules, and a userspace server dropped the client's ACK.
`CalledFlowNeverTurnsBack` failed so before and after the mend, and was committed with an extra packet from the server, which hid the fault. [The review](#a-review-of-the-mend) took that out.

### What the excuse hid

The checker now excuses a flow only after a reply that was *delivered*, when the responder's host may have forgotten the flow, by a host that may have forgotten it too or lost the rule for it.
It also keeps its excuse for a flow that both ends have opened.

| filter | excuse | seeds | failed | packets that had to pass |
| --- | --- | --- | --- | --- |
| old | old | 1349441027 | 1 | 2,434 |
| old | narrow | 1349441027 | 1 | 2,704 |
| mended | narrow | 1349441027 | 0 | 3,826, in a run that now takes another course |
| mended | narrow, first draft | 10,000 from 0 | 1 | 6,881,880 |
| old | narrow | 20,000 from 0 | 0 | 13,485,924 |
| mended | narrow | 20,000 from 0 | 0 | 13,485,924 |
| mended | none for replies | 20,000 from 0 | **202** | 13,745,486 |
| mended | narrow | 20,000 from 1349430000 | 0 | 13,740,521 |

The draft's failure, seed 5210, was the checker's: it credited an outside address with a host that remembers. The two filters gave the same totals on 20,000 seeds, so the mended fault is rare in the simulation.

What is left is not: one seed in a hundred drops a packet under the narrow excuse. We did not trace those seeds one by one. With no record at either host, a reply that the rules allow as a new flow *is* one to both hosts.
A later refusal of that direction must cut the flow both ways, or no revocation would cut a flow between VMs that may each call the other. Only carrying the records along with a VM would help, and not after a reboot.

### A review of the mend

A second reading of a53328c found four ways in which the kernel filter passed what it should not. Each got a test that failed first.

| test | 0.2.2 | a53328c | cause, and mend |
| --- | --- | --- | --- |
| `CalledFlowNeverTurnsBack`, with no extra packet | **fails** | **fails** | Conntrack disowns the client's SYN, so its host never learnt of the call. It now notes the SYN, and sends what follows as the initiator's until a reply turns the flow. |
| `CallSettlesADispute` | passes | **fails** | A SYN on a flow that was already in doubt left the doubt, so the connection outlived its rule if the reverse was allowed. The call now ends the doubt. |
| `TestUpgradeKeepsACallsDirection` | passes | **fails** | The new bit meant "a SYN turned this", so every flow turned before an upgrade was in doubt. It now means "in doubt". |
| `OnlyAFlowsEndsReportErrors` | **fails** | **fails** | Conntrack relates an ICMP error from any sender. A VM on another host that knew a flow's addresses and ports could reach the responder with one, with no ingress rule. The sender must now be the flow's other end. |

The last is within one tenant, since the tunnel's checks come first. The userspace filter had none of the four.

`DisputedFlowIsJudgedWhole` has one host behind the other. Its first draft failed with a userspace initiator and a kernel responder: replies arrived after the responder's host alone had a revocation.
The draft asked for more than One firewall does. The initiator's host judges those replies whole, by a version that stays in force until it too has the change. The case now forbids them from then on.

For mixed versions the suite ran in each of four pairings: the new kernel filter as either host, beside the kernel rules or the userspace filter of 0.2.2. Only these cases failed, each a fault that 0.2.2 has by itself:

| the host at 0.2.2 | wrongly allowed | needless drops |
| --- | --- | --- |
| kernel, the client's | `CalledFlowNeverTurnsBack` | `EarlyAnswerReversesNoFlow`, `DisputedFlowIsJudgedWhole` |
| kernel, the server's | `OnlyAFlowsEndsReportErrors` | |
| userspace, the client's | | |
| userspace, the server's | | those two, and `LostAnswerReversesNoFlow` |

The checker of befde98 is at least as strict as the one before. It changes only when a flow is marked `murky`, the new condition implies the old, and only No needless drop reads that mark.

### A second review

It checked 71ab383 after the release's runs. It agreed that the draft of `DisputedFlowIsJudgedWhole` had asked for more than the promise. With both directions revoked, none of 2,880 segments with random flags arrived in any pairing of filters.
It found three faults, all in the kernel filter's notes of SYNs.

| fault | how to have it | |
| --- | --- | --- |
| Another tenant could switch the mend off | 70,000 SYN-FINs fill `dials`. A later SYN passed unnoted, and its connection outlived a revocation. | Fixed in 593c690: that SYN is dropped. The flood now costs a neighbour such calls. Room for each VM would be better. |
| A revocation in mid-handshake | An admitted stray, SYN, SYN-ACK, the revocation, ACK, with the reverse direction allowed. The server's packets still arrived 62 s later. Before 71ab383 both directions did. | **Open** |
| A refused SYN spoils an open connection | Two kernel hosts, the reverse direction not allowed. The server sends a bare SYN on the connection's ports. It is refused but noted, so the flow is disputed and every later reply dropped. New in 71ab383. | **Open** |

Each of the two mends of this code had brought faults that only the next review found, so we did not attempt these two with no time for one.
At 593c690 a full audit (seed 501510) passed, as did `host-faults` (91925652) and `laptop` (433003112) on nftables.

### The runs of release 0.2.3

None failed: 50,000 seeds from 277000000 at 9a5a93a, and 150,000 from 1830571000 at 8fe41f9. The latter were 1,420 simulated hours, 11.7 million changes and 301 million packets.

## The runs for release 0.3.0

[last-grant.md](last-grant.md#what-failed) has the faults of the system. A seed takes about 0.16 s of a core on a busy machine.

| commit | seeds | from | failed |
| --- | --- | --- | --- |
| 68c345e | 2,000 | 5000000 | 0 |
| just before 9153f94 | 2,000 | 5100000 | 1 |
| de412ac | 6,000 | 5200000 | 2 |
| just before 0d09c6c | 3,000; 4,000 | 5300000; 5310000 | 0 |
| just before fc524fd | 10,000 | 5400000 | 0 |
| 058aab6 | 15,000 | 5500000 | 4 |
| 30f1865 | 15,000 | 5600000 | 3 |
| 8ff6de4 | 30,000 | 5700000 | 0 |
| c94c04c | 30,000 | 5800000 | 3 |
| cbae1dc | 30,000 | 5900000 | 0 |
| edfce77 | 25,000 | 6000000 | 1 |
| just before ac6802f | 5,000 | 6100000 | 0 |
| ac6802f | 200,200 | 900000000 | 4 |
| 78a1c38 | 5,000 | 920000000 | 0 |
| a5f23cc | 5,000 | 920005000 | 0 |
| b9e4d15 | 20,000 | 940000000 | 1 |
| with the mend for 940012788 | 1,500 | 950000000 | 0 |

Six of the nineteen were faults of the product, and each is now a script. The rest were mended in the simulation or the checker.

| seed | what it showed | change |
| --- | --- | --- |
| 5602406 | **A witness whose seat was off vouched**, and revoked packets passed after a confirmation. | It waits for its own renewal (a146fec). |
| 5806238 | **A replica that had yet to hear of a VM said that the state showed its report.** The VM stayed `starting` for good. | Only a replica that has the host's head says so. |
| 5829991 | **A slow host said after 3 s that it was loading**, and so held a grant for 8 s. | A load holds no barrier that is 5 s old. |
| 6003579 | **Two slow hosts of six set the typical round trip**, so another tenant's lost datagram was repaired after 0.44 s. | While few hosts owe an answer, they are chased within 100 ms. |
| 5101738 | A witness's clock ran at 1.5 times the true rate, so another host's lease outlived its wait by 0.7 s. | That is outside the assumptions, which now say so. A clock is not fast while its vouch matters (de412ac). |
| 5204256 | A VM that had moved sent a SYN from its old host, and the checker took that to end its connection. | Only a SYN from the record's host does (3a6100d). |
| 5205418 | A follower passed a hand-over on to the leader, and the record called that a follower's fault. | It is a change of leader (0d09c6c). |
| 5500730, 5506276, 5507273, 5513098 | Faults of the controllers kept a host from loading a tenant for over 5 s. Its grants were confirmed, and packets of a VM that was still `starting` were dropped. | A [known gap](../../docs/guarantees.md#known-gaps), which the simulation had allowed only after a fault of the host (30f1865). |
| 5611766, 5613796 | A snapshot took 4 s, under the simulation's 2 s of history. The host needed a second, and lost its lease. | The product keeps 30 s. A snapshot takes no longer than the history (8ff6de4). |
| 5806881 | A VM moved away and back, and a late assignment restarted it, which ended a flow at a time that no record shows. | Such a VM keeps its port. |
| 900004577, 900132612 | One command ended a host's last VM of a tenant and gave it another. The check of stale leases looked only between commands. No packet was wrong. | That check was mended. |
| 900056024 | The only host, and so the only witness, was cloned and cut off before a restore. Its clone joined the new epoch and ended the hold, while it vouched for itself in the old one. | A backup cannot know of a clone, so this is now an assumption. No restore is drawn while clones could be a majority of a panel. |
| 900033107 | **A sender went on backing off from hosts that had answered another replica.** With no fault, 1% loss and updates of 40 bytes, a change took 397 ms, where 370 are allowed. | [The sender is told at once](link.md#a-back-off-that-outlived-its-cause) (13c29e9). |
| 940012788 | **An agent counted a tenant as loaded before the filter had taken it.** That call failed, and it reported a VM as running whose packets were all denied. The script showed that it also acknowledged the load, which grants wait for. | A tenant is loading until the call has succeeded, and a report needs the tenant to be held. The test of the first lease had assigned VMs with no tenant, and now loads one. |

After the mend for 900033107, 100,100 new seeds from 910000000 all passed at 23d8dfb.

Of 80,000 new seeds from 960000000 at 2eb2a66, one failed. In 960074494 a pull began just before a cut of 1.48 s. TCP tries again after 1.4 s and then after 3, and the agent began a pull anew only after 2 s of silence.
So the host was not served within 1.5 s of the return. It now begins anew after 1 s. `TestAPullThatACutInterruptsEndsSoonAfterIt` fails without that, at a cut of 1.45 s.

Of 12,000 more from 970000000 at 946756f, **970005058 fails, and is not traced.** With no fault begun, a packet passed 513 ms after the request that revoked it. The seed fails at 2eb2a66 too.
The suspects are losses among tiny updates, as in 900033107, and the round trip that a lost large update now costs.
