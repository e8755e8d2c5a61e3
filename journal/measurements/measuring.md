# Which machine's figure to give

Release 0.2.0 gave a p99 of 81 ms at Kestrel's peak, from a quiet machine. For 0.2.1, whose controllers are the same, no machine of that size did better than 92, and OVN's figures were as much worse.
We could have kept the old figure, since the code is the same, or taken the best set. The manual gives the set of the newest commit that ran in turn with `baseline`, and the others beside it.

| commit | machine | seeds | p99 | `baseline`, in turn | cores waited, s |
| --- | --- | --- | --- | --- | --- |
| df28157 | a fresh one | 327658423, 437199214, 321110081 | 98, 103, 92 | 430, 398, 346 | 3 to 10; 74 in the first of `baseline` |
| 21818dd | the usual one | 873705416, 119091464, 844148569 | 113, 171, 119 | | 22, 217, 31 |
| c601dc3 | a fresh one | 1019341359, 944830162, 666473779 | 122, 144, 106 | 701, 473, 443 | 33, 129, 10; 166, 80, 32 |

## The other figures

We froze the code five times, since each independent check found something, and a full set of figures takes 100 minutes. So they are of several commits.

| commit | what it changed | its figures |
| --- | --- | --- |
| df28157 | [fixes from a real system](real-systems.md) | none in the manual but that row |
| 21818dd | a routing rule; the check of a host's kind | events, faults at 4,000 hosts, rates, 250 and 1,000 hosts |
| 421971d | an agent keeps its summons keys through a flush | [faults on separate machines](machine-faults.md) |
| c601dc3 | the guard of the ports' settings | the peak, OVN, the kernel filter, one agent, the CLI, shapes, 2,000 hosts |
| 981d130 | that guard after an overflow | a second pass of the small kernel clusters |

- `address-reuse`, `fanout-storm` and `restart-failover` ran three times each at 21818dd, in turn with 0.2.0, and three times at df28157. All 27 runs held, and the releases do not differ.
  The slowest change of `fanout-storm` was about 7 to 8 s in six runs and 20 to 21 s in three, one of each commit. We did not trace those.
- **30,000 changes a second broke bounded wait** (seed 588093231), which it had not on the faster machine. The controllers had 11.6 cores and the driver 6.3. It was not run again, and nothing was fixed.
- Beside OVN, 21818dd gave a p99 of 49, 45 and 54 ms against 1,149, 922 and 804, and c601dc3 59, 59 and 68 against 853, 1,044 and 1,541. We did not run those two commits in turn, so a cost of the guard is not ruled out.

## Release 0.2.2

We meant to freeze once, and froze four times: at 160dfe8, 1683634, ac0121e and 2df1e39. Nearly everything ran at ac0121e. Its own failures then led to the last fix, and we chose to have that fix and mark the figures, over figures of a final commit with a known fault.

| commit | seeds | p99 | `baseline`, in turn | cores waited, s |
| --- | --- | --- | --- | --- |
| ac0121e | 1052236439, 929708569, 412970983 | 168, 134, 102 | failed its cold start, 540, 314 | 70, 15, 12; 725, 28, 3 |
| 2df1e39 | 1023663459, 190765387, 102092927 | 133, 109, 96 | 561, 460, 287 | 71, 10, 4; 292, 71, 4 |

The usual machine loaded the fleet in 30 s at first and in 18 s an hour later, with little wait for cores in either. The events and the lower rates ran in the slow spell, and the small fleets in the fast one. So the highest rate within 250 ms fell from 12,000 to 4,000 a second, and we ran no control that would show it to be the machine.

### Runs that broke a promise

| workload, at ac0121e | seeds | leases lost | |
| --- | --- | --- | --- |
| `leader-killed` | 384621780, 357784826, 571964371 | 161, 48, 59 | In the slow spell. 0.2.1 lost 37 on the second seed. On another machine both passed three runs. |
| `restart-failover` | 313813946 | 137 | Its cores had waited 1,328 s in eight minutes. Not traced. |
| `outage-two-witnesses` | 81902149 | 0 | The two rebooted hosts got their sessions 6 s after the outage, as its backlog was being logged. 1,315 probes were denied meanwhile. The seed passed at 2df1e39, in the fast spell. |

In `leader-killed` the typical change took 200 ms, while a few dozen hosts were fenced again and again. A review found a cause by reading. A link asks its pump for a turn "in place of any asked before", and the simulation does that, but the real pump added an entry each time.
A busy link had many, a new one had one, and a round takes 128. On the two surviving controllers, the median time from a lost connection to a lease had grown from 0.4 s to 10.

2df1e39 queues a link once. By then the machine was fast again, and we could not get the failure back to prove the fix. These pairs ran in turn, and all held:

| `leader-killed` | seed | slowest change without the fix, ms | with it |
| --- | --- | --- | --- |
| As it is | 384621780, 357784826 | 543, 741 | 534, 604 |
| On 20 cores | the same | 1,260, 674 | 805, 661 |
| Beside 14 busy loops | 571964371 | 1,229 | 943 |

At 30,000 changes a second ac0121e held on seeds 588093231, 655999743 and 1030748462, in the fast spell. [admission.md](../decisions/admission.md) has the runs in which the same admission did not.

## Release 0.2.3

We froze at 8fe41f9, and every figure in the manual is of that commit. One review came too late, and [changed a rule of the kernel filter](../decisions/simulation.md#a-second-review) after the runs.

| seeds | p99 | `baseline`, in turn | cores waited, s |
| --- | --- | --- | --- |
| 493878351, 928898754, 1017830995 | 109, 95, 95 | 505, 319, 273 | 13, 2, 3; 197, 3, 1 |

Nothing in this release was meant to make the peak faster, so the better figures are the machines'. In runs of 20 s on another machine, in turn, 0.2.2 gave 140, 118 and 106 ms, and f6a1dd5, which has the turns to join, 118, 109 and 158.
The usual machine's cores waited at most 2 s in any of its 49 runs, and all held. The seeds that had failed all passed: `leader-killed` 384621780, 357784826 and 571964371, `outage-two-witnesses` 81902149, and elsewhere `restart-failover` 313813946.
That says little about a slow machine.

The new rule for a flooding tenant was tried at 4,000 hosts just before the freeze, on a busier machine, in turn with 0.2.2. Its commit, 9a5a93a, has the final controllers.

| | 0.2.2 | 9a5a93a |
| --- | --- | --- |
| `hot-tenant`: small tenants' p99 during the flood, ms | 258, 210, 158 | 217, 177, 155 |
| 30,000 a second: seeds | 639867216, 373019798, 701228158 | 331462743, 683494818, 113421503 |
| accepted changes' p99, s | 4.2, 3.8, 5.4 | 9.7, 4.2, 2.6 |
| Bounded wait broken | 0, 0, **550** | **9,811**, 0, 0 |
| the driver's own lateness at p99, s | 2.2, 1.9, 1.5 | 4.7, 1.6, 0.9 |

The machine grew quieter from run to run, which can explain the first row. The failure at 30,000 a second is the [old one](../decisions/admission.md#swamped-controllers), and is not fixed.
On the quiet machine that rate held three times, but refused 59% where ac0121e had refused 45%, and 20,000 a second refused 31% against 14%. Those were other days, and we ran no control there; the pairs above refused 72 to 77% either way.
