# Leases that count from the last grant

## The problem

In 0.2.3 the wait for a lease began at the fence. To end within 6.5 s the fence had to come after 1.15 s, so a healthy host had 1.15 s to find another
controller. Summonses, moves and most of some ninety timing constants served that deadline, and two small faults together still missed it. A host that was cut off while a follower paused held its tenant
for 7.0 s. An agent that stopped for 1.5 s just before an outage was fenced, and dark for all of it.

## The options

| | a dead host's wait | why not |
| --- | --- | --- |
| Count from the fence, and fence at 3 s | 8.1 to 8.2 s, [measured](lease.md#the-two-times-measured) | It fenced no paused agent, but every dead host costs 1.7 s more. |
| That, with a lease of 2 s | 3.3 s with a fence at 1.25 s, measured | A lease must outlast a restart. It lost 2 of 8 paused hosts. |
| Log every grant | not built | 4,000 to 20,000 entries a second, and an outage's vouches are in no log. |
| Count from the last grant, and refuse a host that has not used its last one | an early model | It starved healthy hosts. |
| **The leader notes grants in memory, and witnesses say when they last vouched** | 5.1 s from the last renewal | chosen (9079e7d) |

The note costs no message, since requests reach the leader with a read that was made anyway. A fence can then wait 4 s and add nothing. The [models](model.md#leases-that-count-from-the-last-grant) were written beside the code, and found seven rules that the first design lacked.

What it costs:

- A new leader knows no grant, so it waits a whole lease from its election.
- Every way of forgetting a witness is now a way of forgetting its vouches: a restart, a retired panel, a seat declared off.
- Safety rests on the witnesses' clocks too. Before, a host's wrong clock hurt only that host.
- A needless vouch lengthens a wait by up to 4 s.

## The wait

A host loses its power just before a change, while every controller hears its peers late. These are simulated seconds from the commit, on 60 seeds each, which also draw up to 10 ms of latency. The lower row is of 30f1865.
The [upper](lease.md#slow-reads) slowed only the leader, which would now hand over.

| late by, ms each way | 0 | 40 | 120 | 150 | 200 |
| --- | --- | --- | --- | --- | --- |
| 0.2.3: median (worst) | 6.29 (6.41) | 6.52 (6.79) | 7.81 (8.88) | 9.29 (36.1) | 35.4 (38.4) |
| now | 4.72 (5.18) | 4.77 (5.21) | 4.90 (5.40) | 5.04 (5.46) | 5.12 (**5.56**) |

No healthy host was fenced. At 400 ms most seeds logged no change in 5 s, since Raft's election times out first.

## What failed

| fault | mend |
| --- | --- |
| A late copy of a request counted as a new grant: waits of 7 s. | The leader notes only a newer request (5f032f2). |
| A pull that met a cut waited up to 10 s on TCP's back-off. One with a deadline made a busy replica busier. | Pings tell a slow replica from a lost one (10ed4fe). |
| A witness vouched before a paused follower had been passed. | It gives the replicas 750 ms (10ed4fe). |
| A deaf host soon lacked more than a datagram holds, so witnesses vouched for it until its fence. | They do so only for a host that says it is behind (5b74fca). |
| Retiring a panel restarted the wait of a host that was deaf but heard. | The old panel counts until the host first acknowledged the new one (058aab6). |
| **A witness that had been declared off vouched once it had pulled the roster, before it joined.** No wait asks an off seat, so a host passed revoked packets for 2.6 s after a confirmation. | It vouches only once a replica has renewed it, as the model always had it. |

The last is the only breach of safety. One seed of 57,000 drew it (5602406 at 30f1865), in a fleet of two hosts. The code had taken "has the roster" for "has been renewed", and nothing checks that code and model stay in step.

We found the two before it by reading, and a script of each then broke the bound. Thousands of seeds had passed with them. The simulation excused any vouch in runs with small datagrams, and seldom made a host wholly deaf. It now excuses one only for a host that is pulling.

We were looking for the wrong reason. The outside audit saw revocations wait 6.2 to 7.4 s behind deaf or stuttering hosts, and we looked for a needless vouch. A new log line showed that in 15 rounds only the faulty hosts themselves had vouched.
Every late revocation was under a quarantine, so it altered nothing on hosts, and waited for the grants before it.

## Short of CPU

`palisade-lab bench workloads/NAME.json --seed N`, on a shared 32-core AMD EPYC whose load average was 12 to 89. Other jobs could use the same cores, and controllers got 0.90 to 0.95 of their one.
There are 800 hosts and 2,000 changes a second. **No run lost a healthy lease or an allowed packet, or passed one wrongly.**

| workload | commit, seed | refused | p99 to a refusal | p99 of the accepted (worst) | promises about time |
| --- | --- | --- | --- | --- | --- |
| `starved-hosts` | 0784d88, 7102 | 0 | | 3.2 s (4.1) | held |
| | 058aab6, 7106 | 0 | | 1.6 s (2.4) | held |
| | just before ac6802f, 7109 | 2% | 4 ms | 2.1 s (3.4) | held |
| | b9c63ae, 7111 | 2% | 40 ms | 1.4 s (2.3) | held |
| `starved-controllers` | 0784d88, 7101 | 51% | 4.4 s | 27.9 s (31.5) | **broken** |
| | ce2fa2b, 7104, with profiling | 72% | 5.0 s | 33.4 s (36.1) | **broken** |
| | 058aab6, 7105 | 45% | 3.8 s | 23.3 s (34.6) | **broken** |
| | cbae1dc, 7108 | 66% | 310 ms | 3.1 s (6.0) | **broken**: Bounded wait 3 times, Revocations never queue 2,915 |
| | b9c63ae, 7110 | 72% | 336 ms | 3.3 s (4.3) | Bounded wait held; **Revocations never queue broke** 3,168 times |

The target was a refusal within 100 ms, and accepted changes within 5.5 s. At first about 60% of a starved controller's time went to HTTP, and thousands of calls stayed open until the load ended.
The last two runs have the queue's paced intake. Refusals still miss their target, and revocations the checker's 250 ms.

## A restart as an outage begins

`restart-in-outage` kills a fortieth of the agents for 1.9 s five times, and all controllers for 8 s at another instant of each. A run has 2.2 million probes. The bench keeps a userspace filter alive across a kill.

| commit, seed | hosts | the machine's load | driver late at p99 | leases lost | allowed packets lost | promises about time |
| --- | --- | --- | --- | --- | --- | --- |
| 0784d88, 7103 | 800 | 52 to 68 | 34 ms | 0 | 0 | held |
| 058aab6, 7107 | 1,600 | 63 to 76 | 18 ms | 0 | 0 | held |
| b9c63ae, 7112 | 4,000 | 89 to 109 | 1.7 s | 0 | **7** | **broken** |
| b9c63ae, 7113 | 1,600 | 105 to 143 | 6.3 s | **10** | **40** | **broken** |
| b9c63ae, 7114 | 1,600 | 39 to 49 | 80 ms | 0 | 0 | held |

The two that failed met a machine that could not keep time, which explains them and does not excuse them. In the first, seven packets between one pair of hosts vanished within 70 µs. We did not find where.
In the second the bench's own steps took up to 2.4 s. The leader fenced some hosts during that stall, between two outages.
The first two runs refused no change. The last refused 3,020 of 56,359, none of them a revocation.

## The gaps of 0.2.3

Tests are in `lab/sim` unless a package is named. [guarantees.md](../../docs/guarantees.md#known-gaps) has what stays.

| gap | closed by |
| --- | --- |
| Hosts or controllers short of CPU lose leases. | `TestAHostThatIsShortOfCPUKeepsItsLease`; the runs above. Revocations are still late on starved controllers. |
| A barrier held for 1.15 s gets a healthy host fenced, and an outage then darkens it. | `TestAnAgentRestartsWhileAnOutageBeginsAtAnyInstant`, `TestAHostKeepsItsLeaseThroughALongLoad` |
| Hosts need 2 s to leave a silent controller, or one behind a firewall. | `TestAChangePassesAnyOneSilentController`, `TestAReplicaThatNoHostAnswersLosesItsRacks` |
| Thousands of new hosts lose their first lease. | The workload `mass-enrolment` checks it; no Go test does. |
| A host that reboots in an outage needs 4.5 s afterwards. | `TestAHostFlushedInAnOutageIsServedSoonAfterIt` |
| A slow leader stays the leader. | `consensus/core`: `TestASlowLeaderHandsOver`. Also `TestASlowFollowerLosesItsRacks`. |
| Under slow links a dead host holds a barrier for up to 39 s. | `TestADeadHostsWaitHardlyGrowsWhileReadsAreSlow` |
| A witness needs 20 s to reconnect while reads are slow. | There is no connection. `TestHostsAreCurrentSoonAfterAnOutage` |
| Controllers of 0.1.0 lengthen a wait. | That release cannot share a cluster with this one. |
| A cut-off host and a paused follower together take 7 s. | `TestAFaultyHostHoldsABarrierForFiveAndAHalfSeconds` |
| Removed hosts count as silent. | `TestRemovedHostsCountForNothing` |
| A runaway token shuts out its tenant's others. | `api`: `TestARunawayTokenShutsNoOtherOut` |
| A flow's direction is guessed. | [flows.md](flows.md); both filters' `TestConformance`; `lab/check`: `TestDoctoredFlows` |

## Each rule's mutants

| rule | files in `internal/lab/mutants` |
| --- | --- |
| A host arms first, under an id that never repeats, and asks ever further. | `lease-from-receipt`, `request-ids-repeat`, `asks-one-replica`, `asks-no-witness`, `minority-vouches`, `newest-vouch-counts` |
| The leader notes a grant before its read. | `grant-not-noted`, `lease-without-read`, `new-leader-forgets-grants`, `fenced-session-granted`, `replay-noted` |
| A grant needs its version, and a head never goes back. | `grant-without-version`, `grant-skips-round`, `head-goes-back`, `restart-needs-snapshot` |
| A fence waits 4 s, or 30. | `fence-early`, `fence-ignores-barrier`, `fence-while-deaf`, `mass-fault-ignored` |
| A witness acknowledges a fence with its last vouch. | `last-vouch-ignored`, `vouch-after-fence`, `vouch-not-stored`, `reboot-forgets-vouches`, `vouch-after-restart`, `vouch-before-renewal`, `fence-unacknowledged` |
| Whose vouches count. | `too-few-witnesses-heard`, `latest-witness-counts`, `fence-skips-*`, `retired-panel-*`, `off-seat-never-vouched` |
| When a wait ends. | `no-drift-margin`, `clear-*`, `floor-waits-from-change`, `resume-at-once`, `suspend-not-counted` |
| A witness relays first. | `witness-*`, `vouch-for-deaf-host` |
| The link. | `host-not-woken`, `responders-not-woken`, `relay-answers-for-silent-host`, `shared-edits-skipped`, `ack-before-apply` |

## The constants

Package `timing` has 25 durations, and the margin for drift. All derive from the lease. Leases, the link and admission name no other duration, but 14 lines there take a small multiple or part of one, such as twice `Turn`.
Raft's ticks, the API's timeouts and the Go client's choice of controller have their own.
