# What the fixes of 0.5.0 cost

`bin/palisade-lab bench workloads/kestrel-peak.json --duration 15s --seed 5001` ran three times on each commit in turn, on one 32-core AMD EPYC VM that ran nothing else. Nothing was refused, and every promise held in every run.

| | 0.4.0 (33c3772b) | f59ea0c7 |
| --- | --- | --- |
| p99, ms | 42.9, 44.0, 41.5 | 51.6, 44.4, 40.4 |
| p50, ms | 11.1, 11.3, 10.5 | 13.4, 11.6, 10.4 |
| Controllers' cores | 6.15, 6.18, 6.03 | 6.30, 6.27, 6.10 |
| Largest controller, MB | 1,136, 1,136, 1,070 | 1,208, 1,090, 1,150 |

The later commit has the replicas' check of their results, and most other fixes. In its first run the VM's cores waited 15 s for real ones, against at most 4 s in the others.

This does not measure the wider wait for members once a group's name is used, calls between floating addresses, or signed requests to a bucket.
