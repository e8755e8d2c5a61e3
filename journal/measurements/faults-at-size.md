# The fault workloads at 4,000 hosts

The aim was that each keeps every promise. [On one machine](#on-one-machine), after later fixes, all but one did. On separate machines, before them, **most did not keep the two about time.** No run lost a change, and none showed a packet wrongly allowed but for [the checker's fault below](#a-false-alarm).

Each is one run of the workload as it stands, on a driver, 3 controllers and 7 machines for hosts, of 8 cores each. Neighbours took up to 31% of a machine, and the clean p99 on them was 110 to 220 ms.
The checker allows a bystander, or a revocation on its way, 250 ms and six round trips. So these machines left it little room, and that explains the small counts. It does not explain the large ones.

## At ac6802f

| workload, seed | refused | slowest accepted, s | what broke |
| --- | --- | --- | --- |
| `agents-restarted`, 7405 | 0 | 2.2 | nothing |
| `rack-dead`, 7408 | 0 | 5.2 | nothing |
| `slow-controllers`, 7402 | 653 | 5.6 | nothing |
| `host-each-fault`, 7302 | 0 | 9.1 | 2 bystanders waited 251 and 260 ms |
| `leader-killed`, 7407 | 0 | 0.53 | 9 packets passed on a late revocation, at about 260 ms |
| `follower-faults`, 7303 | 27 | 0.75 | 6 such packets |
| `hot-tenant`, 7301 | 35% | 2.5 | 7 such packets, at up to 356 ms in those listed. Small tenants' p99 was 99 ms, against 106 before the flood. |
| `fanout-storm`, 7409 | 106 | 22 | 1 wait. It was not traced. |
| `restart-failover`, 7305 | 284 | 5.6 | 98 probes vanished between machines. Run again: 6 waits. |
| `address-reuse`, 7306 | 5 | 5.1 | Only the record of the clocks. Run again, on clocks that were worse still: 841 probes vanished between machines. |
| `host-and-follower`, 7403 | 50 | 8.8 | 163 waits, and 1 late revocation |
| `overload`, 7401 | 63% | 4.6 | 454 late revocations. Refusals took 1.2 s at p99. |
| `restart-in-outage`, 7404 | 370 | 14 | 398 late revocations. No packet was lost. |
| `control-outage`, 7304 | 208 | 71 | 995 waits, and 1 late revocation |
| `outage-two-witnesses`, 7406 | 1,640 | 50 | 301 waits and 44 late revocations. 683 packets were dropped, those listed at two rebooted hosts, which were served 6.7 s after the outage where 5 are allowed. |

No healthy host lost its lease in any of them. `burst` (69a8d10, seed 7308) refused 0.5%. `outage-cut-off` and `moving-load` were not run to their end, and `outage-backlog` last ran at f6ec4a8, where it broke both promises about time.

The outages fail alike: these controllers take 5 to 6 s to start, and then clear 12,000 changes a second, while tens of thousands wait.

## At e8b9a7a, before the queue had lanes

These kept every promise, and refused nothing but 13 changes under `slow-controllers`.

| workload | |
| --- | --- |
| `host-each-fault` | The slowest change took 4.3 s for a reboot, 4.4 for a pause, 5.0 for a cut, 0.16 for a partition, and 9.0 for a slow host, which can hold each of a grant's two barriers. Bystanders' p99 was 82 ms. |
| `follower-faults` | Clients of the others waited at most 175 ms. |
| `slow-controllers` | After 3 s, p99 was 67 to 124 ms, against 142 before any fault. |
| `leader-killed` | 0.48 s |
| `rack-dead` | 5.2 s |

**The lanes are a trade.** A revocation that would wait over 100 ms behind its own token's is now refused. That brought `overload` and `hot-tenant` within the bound, but a controller's fault now causes some 429s, where it caused almost none.

## A false alarm

`restart-failover` and `address-reuse` also reported 87 and 45 packets wrongly allowed. Both had first reported packets stamped as delivered before they were sent, so the machines' clocks had moved by more than the bench allows for.
The checker left such packets out. If one was a SYN, the rest of its connection seemed to have had none. The ten that were listed were all of one connection, from its SYN-ACK on.

The records had not been kept, so that is an inference. A test now shows the false report, and 326d22a judges such packets too. The same seed of `restart-failover` then had 116 such stamps and no wrong allow.

## On one machine

Each is one run of the workload as it stands, on a fresh seed, on 32 cores that also waited 30 to 200 core-seconds a run for their host. They follow the fixes in [outage-backlog.md](outage-backlog.md), [fair-queue.md](../decisions/fair-queue.md) and [host-lag.md](../decisions/host-lag.md).
They were not repeated on separate machines, so the difference from the table above is partly the machines'. The product has since had one more change, to when a pull begins again (4ce21f9).

| workload, seed | commit | refused | promises |
| --- | --- | --- | --- |
| `control-outage`, 26402 | 35bdce1 | 55 | held |
| `restart-failover`, 25646 | 35bdce1 | 0 | held |
| `address-reuse`, 17607 | 35bdce1 | 0 | held |
| `overload`, 26417 | 35bdce1 | 70% | held; 2 were late while a process could not keep time |
| `hot-tenant`, 27406 | 35bdce1 | 39% | held |
| `slow-controllers`, 15436 | 35bdce1 | 544 | held |
| `host-each-fault`, 7189 | 35bdce1 | 0 | held. Bystanders' p99 was 41 ms, against 39 before any fault. |
| `leader-killed`, 13035 | 35bdce1 | 0 | held. The slowest change took 1.4 s, and was not traced. |
| `rack-dead`, 15149 | 35bdce1 | 0 | held; 42 were late while a process could not keep time |
| `agents-restarted`, 32469 | 35bdce1 | 0 | held |
| `host-and-follower`, 2980 | 35bdce1 | 19 | held |
| `fanout-storm`, 1745 | 35bdce1 | 20 | held |
| `outage-backlog`, 31514 | 35bdce1 | 11,842, all grants | **1,338 waits, and 392 packets on late revocations** |
| `outage-two-witnesses`, 1751 | 35bdce1 | 2,047 | held |
| `restart-in-outage`, 3029 | 83541f4 | 282 | held |
| `outage-cut-off`, 12279 | 83541f4 | 100 | held |
| `follower-faults`, 10927 | 83541f4 | 25 | held |

`mass-enrolment`, `starved-hosts`, `host-dead` and `moving-load` were not run. `starved-controllers` broke Revocations never queue 127 times in 12 s, on a draft of f89a65b.

## Release 0.3.1, on one machine

One run of each on seed 1, at 92de61f, on 32 cores with nothing else running. The machine's own host was busy: parts of the bench waited 6 to 20 s a run for a core or a disk, and up to 2.6 s at once.
No run lost a change or a healthy lease, and none of 7.8 million probes was wrongly allowed or denied. Inconclusive runs were not repeated.

| workload | refused | promises about time |
| --- | --- | --- |
| `agents-restarted` | 17 | held |
| `host-dead` | 0 | held |
| `address-reuse` | 0 | inconclusive: 4 late or refused in a stall |
| `follower-faults` | 12 | inconclusive: 24 |
| `leader-killed` | 121 | inconclusive: 96 |
| `rack-dead` | 1 | inconclusive: 152 |
| `control-outage` | 707 | inconclusive: 427 |

The other workloads were not run at this size on the release. So it is not shown that 0.3.1 keeps those promises at 4,000 hosts.
On a busy machine at 037b326, `leader-killed` broke Bounded wait four times, by up to 54 ms. That was not traced.
