# The lease

*The 5% rule is superseded by [patience only for hosts that show life](patience.md).*

## The problem

A barrier must end even if a host never answers, and that host must by then have stopped passing packets. It cannot be told to.

## The options

| | a cut-off host | why not |
| --- | --- | --- |
| wait for every host | keeps its stale rules | one dead host stops its tenants for ever |
| time out and go on | keeps its stale rules, and leaks | an early trial of OVN delivered revoked traffic from a frozen host |
| a heartbeat, counted from the answer | stops late, by however long the answer or the agent was held up | the mutant `lease-from-receipt` |
| a lease from the leader's memory | can be renewed by a deposed leader | the mutant `lease-without-read` |
| **a lease armed before asking, granted after a quorum read** | stops on time | chosen |

The filter's interface has the shape of the argument: `Arm` fixes a deadline before the request is sent, and `Extend` can only put it to use. The
agent never computes a deadline, so there is no instruction at which pausing it matters.

## Decisions along the way

**The grant travels inside an update.** As a message of its own it would carry a version, and the agent would hold it until the filter got there. Inside the
update that brings that version there is nothing to hold, and a host that answers but does not apply gets no lease. News of a fence travels the same way, which the
witnesses rely on: a host cannot learn of a newer panel without learning that it is fenced.

**A host loads first and joins second.** The other order makes a session that holds up barriers while it loads, is fenced for that, joins again and starts its load over.

**A join is a compare-and-swap.** "A token that comes back is a clone" has a hole: a join from before a reboot can sit in a paused replica, commit after the new boot's,
and make the real host the clone for good. So a join names the host's latest session as the agent last heard it. A dead agent cannot hear of a newer one. This was found on paper.

**A restarted agent keeps its session.** The filter holds it beside the token. Restarting a tenth of the fleet then logs nothing, and a restart during an outage can still ask the witnesses.

**1.25 s to suspect, not 1.5.** The promise is a lease and 1.5 s in all. Clocks may be 1% fast on one side and 1% slow on the other, which makes the wait 5.105 s, and two
commits and the witnesses' acknowledgement come on top.

**A host owes the newest overdue change, not the oldest.** If only the head of a tenant's queue were watched, a second host that died just after the first would be
suspected only when the first had been waited out, and the tenant would wait two leases.

**The leader doubts itself first.** It blames no host for time before it last had a reason to: its election, a gap of half a second in its own loop, the end of a
spell in which many hosts were quiet. The last matters when a replica's hosts move: as they return, the quiet share falls below 5%, and the stragglers would all be overdue
at once. Hosts count as quiet from half the time to suspect them, because the first of a mass partition fall due a few milliseconds before the rest, and would be under 5%.
"Over 5%" also needs "more than two", or one dead host in a fleet of ten would cost 30 s. [Only hosts that show life](patience.md) now get that patience.

**A host is summoned before it is suspected.** See [summons.md](summons.md).

**The leader finds a host's slot in a table of its own.** With a cold cache at 20,000 hosts (`BenchmarkHearReaches`), a Reach cost 97, 109 and 98 ns through a map, and 43, 42 and 53 ns through
an open-addressed table. The work is still linear. Relaying only what a barrier waits for would save little, since under load a barrier is why nearly every update is sent.

## A fault found by reading

The wait for a fenced lease began at a time that the controller read *before* it took the state's lock. A step that waited there, behind a
snapshot or a pause of the process, then saw a fence or a witness's acknowledgement that was newer than its "now". The wait came out short by that long,
and the 105 ms of margin are nearly all spent on drift. The simulation could not find this, since its steps take no time. A test that holds a step up for 1 s saw the
lease written off while the host could still have it. A step now takes the clock itself, and reads it once it holds all that it will act on.

The other cure was to start the wait one step later. That needs no clock inside the replica, but costs up to 25 ms of the 145 that the bounded wait has for its commits.

## The two times, measured

Commit 65ec4ef reads them from `PALISADE_LEASE` and `PALISADE_SUSPECT`, and ebdb09e removes that. Every run is `palisade-lab bench FILE --seed N --dir D`, on eight cores of a
shared machine. Fences are counted in the controllers' logs. There are three workloads:

- **Dead host.** `laptop.json` (40 hosts) at 50 changes a second with no VM churn, and a `reboot` of one host that lasts 16 s. Seeds 4211 to 4213, the six settings side by side.
- **Pauses.** The same fleet and load. Eight agents `pause`, one after another, two each for 0.4, 0.8, 1.6 and 2 s. All count as healthy. Seeds 4601 to 4603, side by side.
- **Burst.** The fleet of `burst.json`, with 5 s at twenty times the rate between 2 s and 8 s of calm. Three runs with `--hosts 200 --rate 250` on cores that other
  jobs also saturated (seeds 4501 to 4503), and one with `--hosts 500 --rate 400` (seed 4511), the settings in turn.

| lease | suspect | dead host: slowest change, s | pauses: fenced, of 8 | pauses: leases lost (packets dropped) | four bursts: fenced, leases lost |
| --- | --- | --- | --- | --- | --- |
| 2 s | 1.25 s | 3.36, 3.32, 3.32 | 4, 4, 4 | 2, 2, 2 (46, 34, 64) | 0, 0 |
| 5 s | 0.25 s | 5.42, 5.44, 5.41 | 8, 7, 8 | 0 | 0, 0 |
| 5 s | 0.5 s | 5.68, 5.65, 5.66 | 6, 6, 6 | 0 | 0, 0 |
| **5 s** | **1.25 s** | **6.40, 6.43, 6.41** | **4, 4, 4** | **0** | **0, 0** |
| 5 s | 3 s | 8.15, 8.13, 8.21 | 0, 0, 0 | 0 | 0, 0 |
| 10 s | 1.25 s | 11.52, 11.53, 11.51 | 4, 4, 4 | 0 | 0, 0 |

The wait is the two times and 0.1 to 0.3 s. On saturated cores (seeds 4201 to 4203) the default's was 6.76, 7.26 and 7.57 s, which is past the promise.

**The lease decides what a pause costs, and the time to suspect does not.** A fenced host joins again while its old lease serves, so at 5 s even eight fences
dropped no packet. A 2 s lease cannot outlast a 2 s pause. A 10 s lease bought nothing here.

**We expected a short time to suspect to fence healthy hosts in a burst. None of the 24 runs fenced one**, though their p99 to enforced ran from 0.3 s to 46 s, and most
broke Bounded wait. Overload makes many hosts late together, and the leader then doubts itself. To check that this is the reason, a scratch build raised the threshold in
`manyQuiet` from 5% of the hosts to all of them. It ran beside the real one on the 200-host burst, each on two cores, with seeds 4531 and 4532:

| suspect | | fences | healthy leases lost | allowed packets dropped |
| --- | --- | --- | --- | --- |
| 0.25 s | as built | 0, 0 | 0, 0 | 0, 0 |
| 0.25 s | without the 5% rule | 1,006, 1,255 | 210, 182 | 1,317, 420 |
| 1.25 s | as built | 0, 0 | 0, 0 | 0, 0 |
| 1.25 s | without the 5% rule | 247, 245 | 113, 0 | 238, 0 |

So that rule protects a loaded fleet, and the time to suspect is a second line behind it. We keep 5 s and 1.25 s. Suspecting at 0.25 s would save a dead host's tenants one second
in 6.4. In return nearly every pause of 0.4 s would be logged as a fence and a join, and where the 5% rule does not apply there would be four or five times the fences.
A load that makes just under 5% of a large fleet late was not measured.

## A tenth of a second less

The 145 ms that 1.25 s left for two commits and the witnesses' acknowledgement were too few with 10 ms between machines. The script of the dead host, on 300 seeds in place of its six,
went over 6.5 s on 7. At 1.15 s none did, and the 7 seeds are now part of the test.

The risk was a healthy host fenced before it had changed its controller. At both settings, 300 seeds of each script for that (a controller's fault, all hosts on one silent controller,
the end of an outage) fenced no one. The script of the long load also went over 6.5 s once at 1.25 s, and never at 1.15 s. At both, 10 of its 300 seeds trip its own guard that the load must have held something up; we did not look into why.

## Slow reads

Of 100,000 new seeds on 09a2131, one failed: 81459894. Five faults of the controllers overlapped, and the only one that the host could reach had reads of 100 ms. The host was fenced 0.1 s before it arrived there, and
an outage then darkened it. Real machines had shown the same fence without the outage, under 50 ms of delay ([machine-faults.md](../measurements/machine-faults.md#fences-on-a-slow-network)).

A move costs about four reads, so the leader now adds four times what its own reads take over 40 ms. Our first form added it only to the time that the witnesses must have been heard for, which mended the seed.
A review saw that this does nothing in a busy fleet, where they always have been. A script with busy witnesses then fenced the host in 74 of 200 seeds, and in none once the time to suspect grew too.

The price is in the wait for a dead host. We wrote a test for 8 s with peers 150 ms late, and it failed: on a few seeds without the allowance, and on most with it. So we measured, on 60 seeds each, which also draw up to 10 ms of latency each way:

| the leader hears its peers late by, ms | 0 | 20 | 40 | 60 | 100 | 120 | 150 | 200 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no allowance: median (worst), s | 6.29 (6.41) | 6.37 (6.55) | 6.47 (6.72) | 6.58 (6.80) | 6.89 (7.69) | 7.25 (8.03) | 7.86 (35.2) | 35.4 (38.4) |
| with it | 6.29 (6.41) | 6.38 (6.55) | 6.52 (6.79) | 6.77 (7.12) | 7.30 (8.34) | 7.81 (8.88) | 9.29 (36.1) | 35.4 (38.4) |

**The manual's "6.5 s while reads take under 250 ms" had never been true**, and nothing had tested it. The commits alone use the margin. The manual now gives these figures, and the test holds 100 ms to 9 s.
That test records a miss of the design's bound, not a promise kept. Its move to 100 ms avoids the old jump to 35 s, and its move to 9 s pays for the allowance: without that, 8 s would hold.

We kept the allowance. It costs up to 0.9 s at 120 ms and 1.4 s of the median at 150, and at 40 ms it takes the median just over the bound. In all of those the worst case was over it already, and a fence in mid-move can cost a healthy host its traffic.
The 200,000 seeds after this change and the next one had no failure.

## A load that outlasts its session

The next 200,000 seeds had two failures. In 92171362 a host was fenced over one tenant's load, 0.24 s after it had begun another. Its new session held only later grants, so the second tenant's were confirmed after one lease,
5.3 s, where the manual allows a load 6 s. A session that has a lease now also holds earlier grants, until they are as old as a dead host could make them. That goes by the grant's age, so joining again cannot stretch it.

92104255 was the check's fault. It demanded that a host get a change that only repeated a rule, for which nothing is sent. It now skips changes with no edit, and a separate review found it as strict for all others.
It does trust the product to say which those are.
