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
