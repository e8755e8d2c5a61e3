# A whole fleet joins at once

## The problem

When 20,000 new hosts started in the same instant, a few of the first to be leased lost their leases. Two special cases had [not helped](../measurements/starved-hosts.md#the-first-lease-of-20000-hosts), since we had looked at the victims and not at the work.

Every host keeps every other's address and session, 18 bytes each. So 20,000 joins are 400 million entries, or 7 GB, for controllers to send and hosts to file. That was done twice: a host's first update also listed all the enrolled hosts
that had not yet joined. And each agent repeats its join every 300 ms, so a log that fell behind was offered up to 66,000 commands a second.

The failure had needed 58 machines. It comes far more strongly on one: 7 controllers and 10 workers, each by its own command and on its own loopback address, pinned to 20 cores that other work was also using.
The workload is `kestrel-x5` with 200 small tenants and a phase of 3 s. That has many more hosts to a core than we would measure on, and serves only to compare.

## Options

| | why not |
| --- | --- |
| Send sessions only to witnesses | Every host needs the addresses anyway, and a new witness would first have to load the rest. |
| A fixed rate of joins | It would be too slow on good machines, or too fast on poor ones. |
| A bound on joins that are not yet in the log | Most of the cost comes after the log. |
| Refuse connections | Each retry costs a handshake. |
| **Turns that last until the host has acknowledged its session** | Chosen. A slow log, network or host all slow the turns. |

There is no queue: a join that finds no turn is dropped, and its agent asks again. It is answered after a read, or the agent would give up on the replica after 1.2 s. A host that is fenced, and has not booted, needs no turn.
The same commit leaves hosts that never joined out of a first update. We did not measure the two changes apart.

| hosts | seed | leases lost, 0.2.2 | with turns | until all were leased, s | largest controller, MiB |
| --- | --- | --- | --- | --- | --- |
| 12,000 | 2 | 6 | 0 | 8.8, then 7.6 | 1,368, then 317 |
| 16,000 | 3 | 8,568 | 29 | | 1,912, then 650 |
| 16,000 | 4 | 7,793 | 0 | | 1,845, then 461 |
| 16,000 | 5 | 3,109 | 383 | | 1,866, then 461 |
| 20,000 | 1 | 15,939 | 163 | 42.6, then 27.1 | 2,411, then 595 |

The machine's load was 50 to 100 on 32 cores. The five victims that we looked up were among the first 140 to join, while their workers were still in the first handshakes of 2,000 hosts each and seconds behind. Turns cannot help those.

At 4,000 hosts, three alternating runs each on a machine of their own: a cold start took 7.6 s (11.7) before and 8.5 (8.8) after, and the first leases of a new fleet about 2 s both ways.

A review found two gaps in the first version, each with a test that failed. Any update answered a waiting host, so a follower that heard its leader but was not heard could keep it. And a rebooted witness waited among the crowd, though no fenced lease is lost without the witnesses.
The table above is from before that fix.

## On separate machines

The same start with 20,000 hosts, at 8fe41f9 and in turn with 0.2.2, four runs each. Seconds are from enrolment until all held leases.

| controllers, machines for hosts | build | leases lost | seconds | largest controller, MiB |
| --- | --- | --- | --- | --- |
| 21, 36 | 0.2.2 | 0, 0, 0, 0 | 7.8, 7.8, 8.3, 8.0 | 1,435 to 1,931 |
| | turns | 0, 0, 0, 0 | 4.5, 5.3, 4.6, 4.9 | 334 to 398 |
| 11, 21 | 0.2.2 | 0, 0, 0, **5** | 11.7, 12.7, 13.4, 13.3 | |
| | turns | 0, 0, 0, 0 | 7.3, 8.2, 7.8, 8.7 | |

These machines were better than those on which the fault was found, and hardly show it. The case for the fix rests on the first table. We expected turns to slow the start, and it is quicker, with far less to send.
