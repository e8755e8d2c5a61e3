# Admission: what to refuse, and when

*What this page says of admission is superseded by [the scheduler](scheduler.md).*

This is release 0.2.3. [One fair queue](fair-queue.md) has since replaced both limits.

## The problem

Past capacity, a controller should refuse quickly, share itself fairly between tenants and refuse revocations last.
But three things look like overload and are not: a burst of four times peak, an election, and one tenant's changes
waiting 7 s for a dead host. At 2,400 changes a second that tenant alone has 17,000 requests open.

There are two limits: a *gate* before the log, and a [*throttle*](#the-throttle) for what comes after it.

## The gate

- **Work and waiting are bounded apart.** A write holds a slot of the *gate* from submission to commit. After that it
  holds only a unit of the *budget*, which bounds memory and is large: 20,000 for a tenant, 60,000 in all.
- **Tenants take turns** at the gate by deficit round robin, with a change's size as its cost. Within a tenant,
  revocations go first.
- **Refusal goes by time, not count**, as in CoDel. Only when a queue has stood for 1 s is anything refused, and then only
  a request that has itself queued for 50 ms (500 ms for a revocation). A tenant that asks for less than its share is
  served at its first turn, so it is spared without any accounting of rates. A gap of 150 ms between commits starts the
  second again, so an election's backlog does not count.
- **The number of slots follows the commit latency**: as few as sustain 1,500 writes a second for one tenant (8 to 128),
  and 8,000 for all (128 to 512).

A plain rate limit was not built. It refuses on an idle controller, and its right value depends on the machine.

### Measurements

`go test ./internal/api -run XXX -bench Writes -benchtime 1x -v`: three real controllers, five hosts, 5 s. A hundred
tenants send 2,000 changes a second beside the offender. The 32-core machine was busy with other work throughout (load
average 55 to 145), and the offender shares a process with the others, so the tails are noisy. Compare within a table.

One tenant in 4,000 tight loops that ignore Retry-After; two runs of each, taken alternately. With no offender the
others saw 21/31 ms just before.

| gate | the others, p50/p99 ms | the offender's changes served | refused |
| --- | --- | --- | --- |
| none | 62/201, 90/289 | 105,000; 86,000 | 0 |
| fixed: 512 slots, 64 a tenant (commit a580c34) | 44/107, 38/92 | 104,000; 111,000 | 0 |
| by latency | 22/146, 22/71 | 31,000; 32,000 | 9,500 each |

Sizing by latency takes the others' median back to what it is with no offender. Its p99 is no better than the fixed
gate's within this noise, and two runs ten minutes earlier gave 32/335 and 46/346, when a plain burst of 8,000 a second
also had a p99 of 329. The price is that one tenant gets about 6,000 changes a second, not 20,000.

Twenty tenants in 8,000 loops, one run: the others saw 264/489 ms with no gate and 75/240 ms with it.

Nothing was refused at 8,000 a second (22/30 ms) or at 20,000 (35/88 ms). The election, the slow disk and the order of
refusal are tests on a simulated clock, in `admission/gate_test.go`.

### Wrong guesses

- **"64 writes in flight are too few to hurt anyone."** They are 192 over three controllers, about 11 ms of applying,
  and yet the others' median rose from 13 to 47 ms. A confirmation takes several commands in turn (the change, its
  floor, its opening), and each waits behind that same queue. So the queue must be short, but a small fixed number would
  refuse a busy tenant as soon as the disk is slow. Hence a limit by latency.
- **"The limit for all can be as tight as the one for a tenant."** Sized for 4,000 a second, it held a busy machine under
  20,000 a second (median 1.6 s, 1,845 refused), which the fixed gate had served at medians of 0.13 to 0.56 s. It is now 8,000.
- **Counting every departure as progress.** On a controller with no quorum, writes leave steadily by timing out. That
  would pass for a standing queue and earn a 429, which keeps a client there, where a 503 sends it elsewhere. Found by
  reading; it is now a test.

## The throttle

The gate was tried with five hosts. With 4,000, a change of the largest tenant is sent and applied 4,000 times, and its commit is the
cheap part. In `hot-tenant.json` the gate refused nothing, the runaway's changes took up to 36 s and small tenants' 4.5 s at p99, and Bounded wait broke 86,123 times.

- **Cost** is edits times the tenant's hosts, plus 100 for the request.
- **The signal** is the commit latency plus the lag of the median of 31 links. A dead host does not move a median. Work that
  an election held up is left out of the latency, or an outage would earn 429s. The least delay seen is the *base*, which disks and distance
  explain, and the rest is queueing. So the targets are times that users care about, and no constant says how fast the machine is.
- **A window** bounds the cost on its way to hosts. It grows by a sum while it is full and queueing is under 20 ms, and shrinks by a factor above that.
  A change counts for one trip (the delay and a host's gap), not until it is enforced, so a barrier holds no window.
- **Shares are max-min fair.** A tenant with nothing on its way passes at once, so small tenants meet no queue.
- **A floor** of 4.4 times the designed peak lets a burst through, and keeps a noisy machine from being taken for an overloaded one.
- **A flood** begins when a change has waited 1.2 s, or the queues hold more than that. The floor drops to 1.5 times the peak, and tenants over their share are refused on arrival.
- **A runaway** asks for over three times the peak and more than all others together. Then only 4 ms of queueing is allowed. A change
  meets the queue about ten times over (three commits, and the slowest host twice), so 20 ms would cost small tenants their 100 ms.

### Options tried

`hot-tenant.json --hosts 1000 --duration 30s` on two 8-core machines, one run a row; the first machine ran it with `--rate 1500`.
Times are small tenants' p50/p99 in ms during the runaway's phase. From the fourth row on, hosts' connections were also cheaper to serve.

| signal and target | first machine | second |
| --- | --- | --- |
| the gate alone (whole run) | 12,245/22,270, promises broken | |
| the hosts' lag alone, 128 ms, or 16 once most is refused (a543c0f) | 1,677/4,136, Bounded wait broken | 200/659 |
| commit and lag over their base, 32 ms, or 6 once this controller refuses | 59/241 | 51/215 |
| the same, 20 ms, or 4 for a runaway | 37/97 | 33/97 |

### Wrong guesses

- **"Hosts can lag by 100 ms before it matters."** The median host's lag is 1 ms at peak. At 25 ms small tenants' median was already 200 ms, and requests
  were queueing in the connections, where admission cannot see them.
- **"Aim tighter once refusing."** Each controller decided that for itself, and all see the same delay. The one that was not yet refusing held the delay at
  its looser target, and the other two fell to their floor: 2,200, 190 and 200 thousand units a second. The target now depends only on what is asked for, which is alike at each. The leader,
  whose commits are quicker, still admits up to four times as much as a follower during a runaway.
- **"A longer-lasting floor is a safe way to never refuse the peak."** Holding 4.4 times the peak for trips up to 300 ms doubled the queue at a runaway's start on the simulated clock. It holds to 128 ms, and 1.1 times the peak beyond.
- **"A request costs more than 100, so refuse more of them."** With 400, at 20,000 changes a second on 8 cores, three times as many small tenants' changes were refused and
  accepted ones were no quicker (453/2,133 ms against 490/1,321). A refusal costs nearly as much HTTP as the change.
- **The client made it worse in two ways.** After 2.5 s in a slow connection it sent the write again, and a write in doubt must be retried even after a 429; accepted changes then took
  21 s. It now waits longer for a controller that is answering others. And every refused call came back each second, so at most 1,000 may do that now.

The bench sends each change once, and a refusal counts as never enforced. It used to retry without end, which would have hidden every 429.

### Where it stands

Small tenants' p99 during the runaway's phase, which has about 2,700 of their changes at 1,000 hosts and 900 at 4,000. Every promise held in each run.

| `hot-tenant.json --duration 30s` | p99, ms | refused | a refusal took, p50/p99 ms |
| --- | --- | --- | --- |
| 1,000 hosts on 8 cores, five seeds | 73, 76, 96, 96, 124 | 39 to 58% | 2/136 to 2/715 |
| 4,000 hosts on 24 cores, shared with other work | 145 (an earlier version), 286, 390 (load average 130) | 45 to 62% | 2/505, 2/628, 5/135 |

So the 100 ms is met at 1,000 hosts and **was not shown at 4,000**. In the run of 286 ms the delay stayed at 15 to 22 ms for three seconds with every window at its floor; we do not know
whether the other work caused that. No small tenant's change was refused. The slow refusals are of changes that queued before the flood was known.

Nothing was refused in `burst` (4,000 and 1,000 hosts), or at 1,000 hosts in `large-group-edits`, `bulk-edits`, `huge-tenants`, `fanout-storm`, `host-dead`, `leader-killed`,
`agents-restarted`, `restart-failover` and `control-outage`; one run each, some of slightly earlier versions. With a floor of 3.2, `burst` on 8 cores had lost 1% of its changes.

At 20,000 changes a second and 4,000 hosts, on 24 cores, 12,400 a second were enforced (551/1,618 ms) and the rest refused (55/1,018 ms), a fifth of small tenants' changes among them. Every promise
held. Each controller had four Ps, of which its two pumps kept two, and the API and the log filled the others. On 8 cores with 1,000 hosts that rate broke Bounded wait for
3, 1 and 0 of 320,000 changes in three runs, and for 3 with the dearer request.

## Swamped controllers

On a slow 32-core machine, 30,000 changes a second broke Bounded wait 501 times (seed 588093231). We ran that seed on a slower one with each stage and each retry
timed, and it broke 18,404 times. The controllers used all of their 12 cores. The median host lagged by only 10 ms, and there were three causes:

- **The gate hardly refused.** Commits took 100 to 250 ms at the median, and we take it that their gaps passed for elections. Writes timed out in its queue, and 19,368 were told that there was no quorum.
  A write in doubt must be sent again even after a 429, so 21,443 further attempts were refused, each at a cost of over a second.
- **Committed changes were refused their answer.** 95,412 outlasted the client's first hold of 1 s. The wait that follows went through the gate for reads, which refused up to 5,500 in 5 s on one controller.
- **The floor was too high.** 87% of the peak's cost is hosts' work. Fair shares spend it on small tenants, and then 1.5 times the peak is ten times its number of changes.

A controller is now *swamped* in a flood if over 4.4 times the peak is asked for and a trip has taken 128 ms. Its floor then leaves out the hosts' work, and its gate refuses without waiting for the queue to stand.
That can begin only in a flood, so it cannot cause a first refusal. Waits have a gate of their own.

`kestrel-peak.json --duration 20s` on one 32-core virtual machine, one run each, in turn. Its host was short of CPU during the first two runs of the old code, which flatters the new.

| rate, seed | Bounded wait broken, before | after | accepted changes' p99, s | refused |
| --- | --- | --- | --- | --- |
| 20,000, 1258518167 | 103 | 0 | 2.7, then 1.5 | 46%, then 48% |
| 30,000, 588093231 | stopped unfinished after 100 s | **8,720** | 10.0 after | 78% after |
| 30,000, 182281700 | 167,601 | 0 | about 45, then 3.5 | 62%, then 73% |
| 30,000, 1384327800 | 158,300 | **13,937** | 34.5, then 8.6 | 58%, then 77% |

So **30,000 a second still broke the promise in two runs of three** there. The driver itself sent 4.3 and 1.2 s late at p99 in those, and refusals took up to 7.1 and 4.0 s, which points to queues before admission.
A refusal is no cheaper than it was. A window also shrinks by only a third in a trip, so it needs several seconds once trips take one.

With seed 1258518167, before and after, every promise held at the peak and in `burst`, `host-dead` and `hot-tenant`. Only the last had refusals, none of them a small tenant's;
small tenants' p99 during the runaway was 230 ms, then 244.

Trials on the way, with seed 588093231. The two marked * ran while the host was short of CPU.

| trial | Bounded wait broken |
| --- | --- |
| the gate refuses at once in any flood | 2,945 |
| that, with a floor of 0.75 | 934 |
| that, with a gate for waits and a floor of 1.5*, 0.6* or 0.25 | 20,171; 9,081; 0 |

A plain bound on changes that are accepted and not yet enforced was not built: a dead host's barrier would fill it.

## A hog on a small machine

The [outside audit](../measurements/audit-0.2.md) failed on 4 cores: beside 4,000 writers of one tenant, others waited up to 1.45 s. We logged the throttle's state in that scene.
The writers wait for their answers, so they ask only as fast as they are served, and five controllers share them. Each saw 1,000 to 2,000 changes a second, or fewer on fewer cores,
and a runaway begins at 2,040. So the window sat at the ordinary floor, which allows 3,000 a second at each, while the delay was 30 to 280 ms. Most of the flood was admitted, and it filled the processors.

A tenant that sends one controller over 700 changes a second, which is its third of the whole peak, is now a *hog*, until a second after it last did so or was held back.
The floor is then at most a quarter of the peak plus three times what the others ask for. With over 96 ms of queueing the window drops to that at once.
Changes are counted, not their cost, so that loading VMs in bulk makes no hog. Where the others ask for half the peak, a runaway's floor is as it was.

`audit --seed 844874 --faults runaway --duration 30s`, with 0.2.2 and the new build side by side on cores of their own, on a 32-core machine that had other work.
Its cores are quicker than those that failed, and 0.2.2 kept the 1 s on four of them, so we also used two. The first form differs only in the last wrong guess below.

| cores | product | each run's longest wait of either kind, ms | late waits | others' median, request to confirmation, ms |
| --- | --- | --- | --- | --- |
| 2 | 0.2.2 | 1,019, 1,332, 1,529, 1,561, 1,607, 1,658 | 150 | 370 to 556 |
| 2 | new | 691, 922, 1,041, 1,045, 1,053, 1,076 | 8 | 224 to 329 |
| 4 | 0.2.2 | 597 | 0 | 176 |
| 4 | new | 293, 364 | 0 | 89, 104 |
| 2, a busier machine | 0.2.2 | 1,709, 1,761, 1,841, 2,233, 2,295, 2,623 | 622 | 310 to 697 |
| 2, a busier machine | first form | 1,000, 1,099, 1,330, 1,502, 1,562, 2,077 | 126 | 229 to 315 |
| 4 | 0.2.2 | 304, 326, 363, 674 | 0 | 95 to 190 |
| 4 | first form | 211, 218, 236, 418 | 0 | 66 to 87 |

So the waits are about a third shorter, and **on two cores the limit is still missed in four runs of six**. The machines on which the audit failed were not tried.
Earlier runs of the old code had 309, 331 and 403 ms on four cores, and 2,104, 2,183 and 2,412 on two.

One full audit of that seed, with the first form on 4 cores, **failed**. The runaway's scene passed, with 306 ms for a revocation. But 38 waits were late, by up to 0.65 s, and all that it lists began within 2 s of each other,
160 s after the last 429. Four short audits had just ended their floods on the same kernel, and the load average was about 140. We suspect that, and have not shown it.

What it costs:

- The audit's hog has 17,000 to 19,000 writes accepted on four cores, where it had about 40,000.
- Nothing was refused in `laptop`, or at 1,000 hosts on 12 cores in `kestrel-peak` and `burst`. Their p99 was 5,829 (behind a cut-off host), 93 and 169 ms with the first form, and 5,828, 99 and 186 with 0.2.2.
  Later, on a busier machine, `burst` had 272 and 473 ms with the new build and no refusal, and 967 ms with 0.2.2, which refused 217. No tenant there should come near 700 a second at a controller.
- In `hot-tenant` small tenants' p99 was 141, 118 and 141 ms with the first form, and 113, 128 and 135 with 0.2.2. It refused 44, 47 and 50% of all changes, against 38, 43 and 50%. Three pairs cannot tell that from drift.
- In `BenchmarkWrites/runaway` the offender had 44,600 and 48,500 served, against 41,500 and 42,300. The others' p99 was 50 and 70 ms, against 84 and 94.

### Wrong guesses

Times are longest waits on two cores.

- **"Refusals fill the processors instead, so answer them a second late."** With the lower floor that gave 1,152, 1,299 and 1,897 ms, and 1,711, 1,154 and 1,360 without the delay. With the old floor it gave 2,876.
- **"It is enough to call it a runaway sooner."** A runaway's floor is still 5,100 changes a second over five controllers: 3,335 ms, with late refusals too.
- **"Allow a hog only 4 ms of queueing."** It gave 1,043, 1,446 and 1,626 ms, and on the simulated clock it refused a hog on a slow disk that had the room.
  Making a hog a runaway once trips are long gave 934 and 941, and the lower floor alone 898 and 1,142 beside it.
- **"Three times the others' demand is room for them."** A floor stops growing at trips of 128 ms. With hosts a second behind, `TestWhenHostsLagOnlyTheFloodingTenantIsRefused` had the quiet tenant refused. Their part now grows with the trip.

## What it does not do

- When HTTP alone fills the processors, the backlog forms in the connections and the scheduler, before any admission. A client that sends without limit must be stopped by revoking its token.
- A tenant that overloads only a minority of hosts does not move the median. Its neighbours on those hosts are slowed.
- An edit costs the same whatever it does, though deleting a large group is more work than adding a rule.
