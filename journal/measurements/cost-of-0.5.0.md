# What the fixes of 0.5.0 cost

`bin/palisade-lab bench workloads/kestrel-peak.json --duration 15s --seed 5001` ran three times on each commit in turn, on one 32-core AMD EPYC VM that ran nothing else. Nothing was refused, and every promise held in every run.

| | 0.4.0 (33c3772b) | f59ea0c7 |
| --- | --- | --- |
| p99, ms | 42.9, 44.0, 41.5 | 51.6, 44.4, 40.4 |
| p50, ms | 11.1, 11.3, 10.5 | 13.4, 11.6, 10.4 |
| Controllers' cores | 6.15, 6.18, 6.03 | 6.30, 6.27, 6.10 |
| Largest controller, MB | 1,136, 1,136, 1,070 | 1,208, 1,090, 1,150 |

The later commit has the replicas' check of their results, and most other fixes. In its first run the VM's cores waited 15 s for real ones, against at most 4 s in the others.

A second trial, by the same method, has the changes to pushes, sheds and names too. The first run of 0.4.0 waited 31 s for real cores, and the others at most 5 s.

| | 0.4.0 (33c3772b) | ae919510 |
| --- | --- | --- |
| p99, ms | 55.5, 41.8, 40.8 | 42.9, 40.6, 40.9 |
| p50, ms | 14.5, 10.8, 10.5 | 11.2, 10.6, 10.7 |
| Controllers' cores | 5.95, 6.06, 6.14 | 6.16, 6.15, 6.17 |
| Largest controller, MB | 1,116, 1,103, 1,126 | 1,163, 1,154, 1,196 |

In a third trial, every answer also waits for the check of its state. That adds 1 to 2 ms to the median. The later commit's first run waited 15 s for real cores, and the others at most 8 s.

| | 0.4.0 (33c3772b) | 02f88bcc |
| --- | --- | --- |
| p99, ms | 43.0, 43.0, 41.6 | 56.6, 46.1, 42.7 |
| p50, ms | 11.1, 11.2, 10.9 | 15.9, 13.2, 12.3 |
| Controllers' cores | 6.12, 6.09, 6.17 | 6.17, 6.33, 6.17 |
| Largest controller, MB | 1,112, 1,097, 1,185 | 1,170, 1,144, 1,140 |

In a fourth trial, the controllers also compare their records. The later commit's first run waited 9 s for real cores, and the others at most 5 s.

| | 0.4.0 (33c3772b) | b8d08d99 |
| --- | --- | --- |
| p99, ms | 42.9, 40.4, 40.6 | 51.6, 46.1, 45.4 |
| p50, ms | 11.1, 10.5, 10.7 | 14.8, 13.0, 13.2 |
| Controllers' cores | 6.13, 5.99, 6.13 | 6.32, 6.23, 6.37 |
| Largest controller, MB | 1,069, 1,088, 1,123 | 1,242, 1,131, 1,151 |

This does not measure the wider wait for members once a group's name is used, calls between floating addresses, signed requests to a bucket, or the encryption of snapshots.
