# What the fixes of 0.3.1 cost

In turn with 4abb9fc, three times each, on an otherwise idle 32-core AMD EPYC VM.

## At the peak

`palisade-lab bench workloads/kestrel-peak.json --duration 20s --seed 1`. No change was refused or lost in any run.

| | 4abb9fc | 86d6889 |
| --- | --- | --- |
| p50, ms | 12.1, 12.9, 11.7 | 12.3, 14.3, 12.9 |
| p99, ms | 45.5, 47.2, 44.9 | 50.7, 60.8, 49.6 |
| p99.9, ms | 55, 64, 65 | 81, 105, 62 |
| p99 of large groups, ms | 55, 63, 57 | 84, 83, 58 |
| controllers' cores | 6.0, 5.9, 6.0 | 6.1, 6.1, 6.2 |
| largest controller, MB | 857, 845, 856 | 729, 731, 731 |
| hosts' cores | 12.9, 13.1, 13.0 | 13.9, 14.3, 14.0 |

So p99 is about 11% higher. An earlier comparison, of 0121205, gave much the same: 47.1, 53.8 and 48.4 ms against 43.4, 43.2 and 37.9.
In that one the bench's longest stall grew from 0.3 s to 1.5, which was not traced.

## Packets

The [kernel filter's benchmarks](../docs/kernel-filter.md#figures), in % of the plain hosts' rate. They do not cover masquerading.

| | 4abb9fc | 86d6889 |
| --- | --- | --- |
| small packets, one host | 107, 106, 107 | 106, 107, 105 |
| small packets, two hosts | 98, 98, 97 | 90, 89, 87 |
| TCP throughput, one host | 110, 109, 111 | 110, 110, 112 |
| TCP throughput, two hosts | 95, 94, 94 | 86, 86, 87 |
| new connections, one host | 106, 106, 107 | 104, 106, 105 |
| new connections, two hosts | 96, 99, 100 | 97, 93, 95 |

Between hosts, packets and throughput cost about 9% more. That was not traced.
