# What the fixes of 0.3.1 cost

In turn with 4abb9fc, three times each, on an otherwise idle 32-core AMD EPYC VM.

## At the peak

`palisade-lab bench workloads/kestrel-peak.json --duration 20s --seed 1`. No change was refused or lost in any run.

| | 4abb9fc | 92de61f |
| --- | --- | --- |
| p50, ms | 11.4, 10.4, 10.5 | 12.7, 11.9, 12.5 |
| p99, ms | 41.6, 38.8, 38.9 | 48.5, 45.8, 47.9 |
| p99.9, ms | 50, 47, 47 | 57, 54, 59 |
| p99 of large groups, ms | 51, 47, 48 | 60, 55, 59 |
| controllers' cores | 6.1, 5.9, 5.9 | 6.2, 6.1, 6.2 |
| largest controller, MB | 857, 855, 854 | 730, 731, 730 |
| hosts' cores | 12.9, 12.6, 12.6 | 14.1, 13.9, 14.0 |
| the bench's longest stall, s | 0.2, 0.5, 0.5 | 1.5, 1.9, 1.8 |

So p99 is about 23% higher. The longer stall was not traced. Two earlier comparisons gave about 11%:
50.7, 60.8 and 49.6 ms at 86d6889 against 45.5, 47.2 and 44.9, and 47.1, 53.8 and 48.4 at 0121205 against 43.4, 43.2 and 37.9.

## Packets

The [kernel filter's benchmarks](../../docs/design/kernel-filter.md#figures), in % of the plain hosts' rate. They do not cover masquerading.

| | 4abb9fc | bd63976 |
| --- | --- | --- |
| small packets, one host | 107, 111, 106 | 100, 103, 97 |
| small packets, two hosts | 95, 103, 98 | 84, 87, 82 |
| TCP throughput, one host | 108, 112, 105 | 104, 102, 102 |
| TCP throughput, two hosts | 97, 88, 105 | 82, 74, 83 |
| new connections, one host | 109, 119, 115 | 101, 98, 99 |
| new connections, two hosts | 103, 108, 98 | 85, 88, 95 |

This machine's own host was busy, so these vary more. Between hosts, the rates are about 14% lower, and on one host 6 to 14%.
At 86d6889, before the check of offloads, packets and throughput between hosts were about 9% lower, and the rest much the same. That was not traced.

## Earlier releases

`bin/palisade-lab bench workloads/kestrel-peak.json --duration 20s --seed N` runs 4,000 hosts, 120,000 VMs and 2,000 changes a second. Three controllers, the hosts and the driver share
one 32-core AMD EPYC VM. Figures are medians of three seeds, with the worst in brackets. 2eb2a66 ran in turn with 0.2.3, and ac6802f with `baseline`.

| | goal | 2eb2a66 | 0.2.3 | `baseline` |
| --- | --- | --- | --- | --- |
| p99, ms | 35, and 2.5 times lower | **40** (45) | 142 (157) | 401 (11,436) |
| p50, ms | | 11 (12) | 55 (59) | 134 (2,314) |
| p99 of tenants of at most 100 VMs, ms | 15 | **23** (25) | 121 (130) | 315 (8,385) |
| Controllers' cores | 3 | **5.9** | 7.6 | |
| Largest controller, GB | 1 | 0.86 | 1.4 | |

The fixes of 0.3.1 [cost about 23%](cost-of-0.3.1.md): p99 was 48 ms (48) against 0.3.0's 39 (42), in three runs in turn. Between kernel hosts, packet rates fell by about 14%. The table is from before that.

Bold figures miss their goals. Two runs of 0.2.3 met a disturbed machine. In the quiet pair it had 108 ms, so p99 is 2.7 times lower. [History](../decisions/history.md#on-and-off) costs nothing that shows.
