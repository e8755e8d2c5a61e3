# What the fixes of 0.3.1 cost

`palisade-lab bench workloads/kestrel-peak.json`, in turn with 4abb9fc, three times each, on an otherwise idle 32-core AMD EPYC VM. The candidate was 0121205, which has most of the fixes,
but not those of history, health, clones or the testers' later finds. Every run kept every promise.

| | 4abb9fc | 0121205 |
| --- | --- | --- |
| p50, ms | 10.8, 11.5, 10.0 | 10.9, 11.6, 11.1 |
| p99, ms | 43.4, 43.2, 37.9 | 47.1, 53.8, 48.4 |
| p99.9, ms | 65, 55, 46 | 93, 106, 100 |
| p99 of large groups, ms | 59, 54, 47 | 82, 92, 86 |
| controllers' cores | 5.9, 6.0, 5.8 | 5.8, 6.0, 5.8 |
| hosts' cores | 12.7, 13.0, 12.6 | 13.6, 13.9, 13.8 |
| longest stall of the bench, s | 0.26, 0.43, 0.34 | 1.16, 1.49, 1.53 |

So p99 is about 12% higher, and the tail of large groups over half. The longer stalls are not traced. The kernel filter's packet rates were not measured again on a quiet machine.
