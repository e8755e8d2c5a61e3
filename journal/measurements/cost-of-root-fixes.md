# What the fixes of root causes cost at the peak

The fixes that touch the way of a change are [repeated results](../decisions/repeated-results.md) and [the cluster clock](../decisions/cluster-clock.md). They were measured together, and not each by itself.

`bin/palisade-lab bench workloads/kestrel-peak.json --seed 27011` ran for its full two minutes on a 32-core AMD EPYC VM with nothing else on it, in turn with 0.5.0. Every promise held in all six runs.
The new code was that of the commit "List the route for times as open to tenants, and shorten the README's list of bugs", before the testers' fixes and the deletion of the old rules. All runs had the same seed.

| run | 0.5.0: p50, p99, p99.9 in ms | cores | new: p50, p99, p99.9 in ms | cores |
| --- | --- | --- | --- | --- |
| 1 | 15.9, 65.6, 103 | 6.41 | 14.1, 59.1, 100 | 6.63 |
| 2 | 15.0, 55.2, 92 | 6.46 | 12.8, 51.7, 96 | 6.64 |
| 3 | 12.9, 49.0, 82 | 6.40 | 11.3, 44.1, 73 | 6.51 |

The largest controller took 1.26 to 1.32 GB in both.

The machine grew quieter from run to run: its cores waited 58 s for real ones in the first run, and 1.5 s in the last. The new code ran second in each pair, and its median lies within the old one's range. So these runs show no cost in time, and do not prove a gain. The controllers take about 3% more CPU.

Not measured: five voters, for which a change has up to two more crossings; the shield and the cap on TTLs, which are on the kernel's packet path; and guests' disks without the host's page cache.
