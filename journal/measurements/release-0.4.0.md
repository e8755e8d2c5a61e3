# The runs behind the figures of 0.4.0

These are the runs that [performance.md](../../docs/reference/performance.md) and [scale.md](../../docs/reference/scale.md#faults-at-4000-hosts) summarise. None was repeated or left out, apart from tiny trials of the scripts.
Each of the first three sections had a fresh 32-core AMD EPYC VM to itself, on which 0.3.1 (c68e61d) and this release took turns. A few fixes were made after these commits, and were not measured.

Each heading in a block gives the arguments of `palisade-lab bench`. A line has the seed, refused/due changes, and p50/p99/max of accepted changes in ms.
`sm`, `cr`, `by` and `a12` are the p99 of small tenants, creates, bystanders, and changes from 12 s into a fault. `429in` is the p50/p99 of a refusal, `c` the controllers' cores, and `rec` the seconds to recover.
`P` is a phase, `F` a fault, and `B` the time before any fault. Fields and phases that the manual does not use are trimmed.

## Faults, at b2912c63

```
zone-rows --real-hosts 3950
81101 0/189412 52.2/5437/6809   c8.0 1443MB stalled 15.46 s INCONCLUSIVE (22)
81102 0/188848 55.5/13047/14244 c8.1 1423MB stalled 14.41 s INCONCLUSIVE (2)
81103 0/189381 48.5/5408/6741   c8.1 1764MB stalled 12.23 s INCONCLUSIVE (2)
   81101 | 81102 | 81103
F0 34.5/5176/5388 a12 99.5 rec 4.28 | 37.7/5159/5371 a12 105 rec 3.18 | 36.5/5125/5370 a12 82.2 rec 2.65
F1 661/5530/5766 by 389 | 618/5497/5770 by 370 | 612/5456/5600 by 394
F2 1022/6323/6796 by 447 | 1058/6318/6782 by 375 | 1026/6302/6741 by 374
F3 1151/5486/5644 by 381 | 1148/5540/5777 by 346 | 1062/5453/5613 by 337
F4 88.4/4906/5177 | 116/4951/5196 | 112/4986/5235
F5 34.8/159/213 | 33.6/104/121 | 34.4/100/122
F6 32.2/86.2/99.9 | 30.7/93.3/112 | 30.5/89.1/111
F7 31.6/89.0/113 | 29.2/88.3/107 | 37.6/95.4/110
F8 931/5330/5479 rec 3.91 | 9604/13993/14207 rec 4.25 | 995/5392/5572 rec 3.2

leader-killed --duration 20s
0.3.1 81201 35/40061 13.9/745/974 F0 14.0/818/960 HELD
0.4.0 81201 0/40061 10.7/44.1/121 F0 10.3/44.3/68.4 HELD
0.3.1 81202 0/40000 12.8/333/622 F0 13.0/414/622 HELD
0.4.0 81202 0/40000 10.2/42.6/105 F0 9.5/41.2/62.3 HELD
0.3.1 81203 11/39965 12.6/214/441 F0 12.4/307/422 HELD
0.4.0 81203 0/39965 10.8/45.7/123 F0 9.9/45.1/120 HELD
```

Fault 8 of seed 81102 held changes until after the racks had returned. That would follow if they held three of the five witnesses, but no logs were kept, so it is unexplained.
The machine's cores waited 21 s for real ones during 0.3.1's first run.

## Rates, at 3d9add83

```
kestrel-peak --duration 15s
0.3.1 82101 0/30019 12.2/46.9/69.5 sm 24.6 cr 51.0 c6.2 731MB HELD
0.4.0 82101 0/30019 10.5/40.5/65.2 sm 22.3 cr 50.5 c6.1 1098MB HELD
0.3.1 82102 0/30417 13.2/49.4/95.5 sm 26.7 cr 56.8 c6.3 730MB HELD
0.4.0 82102 0/30417 11.1/40.8/59.6 sm 21.7 cr 45.6 c6.2 1111MB HELD
0.3.1 82103 0/30262 11.7/44.5/70.7 sm 22.9 cr 51.4 c6.0 730MB HELD
0.4.0 82103 0/30262 10.5/40.5/56.2 sm 22.0 cr 50.1 c6.1 1170MB HELD

kestrel-peak --rate 10000 --duration 10s
0.3.1 82201 5294/100162 114/1326/3752 sm 561 c8.5 730MB INCONCLUSIVE (4858)
0.4.0 82201 0/100162 72.0/168/218 sm 146 c7.9 1285MB HELD
0.3.1 82202 10070/100350 134/2960/7647 sm 955 c8.6 729MB INCONCLUSIVE (8760)
0.4.0 82202 0/100350 65.2/161/225 sm 137 c7.9 1296MB HELD
0.3.1 82203 4954/100007 105/916/3274 sm 461 c8.3 730MB INCONCLUSIVE (4072)
0.4.0 82203 0/100007 64.5/155/207 sm 136 c7.7 1337MB HELD

kestrel-churn --duration 10s (0.3.1 lacks the file, and was not given it)
82301 0/29897 28.2/87.3/152 sm 66.9 cr 110 c7.2 1136MB HELD
82302 0/29782 26.5/69.7/95.5 sm 36.1 cr 74.9 c7.1 1090MB HELD
82303 0/30151 28.1/79.7/145 sm 52.7 cr 92.9 c7.2 1141MB HELD

kestrel-peak --real-hosts 500, with 4 s at 2,000 and 10 s at 20,000
82401 P1 2194/199656 77.3/440/901 429in 4.8/412 BROKEN: Bounded wait, 526 times; INCONCLUSIVE (2568)
82402 P1 962/200521 57.3/363/932 429in 6.5/217 INCONCLUSIVE (1252)
82403 P1 494/200381 53.8/260/678 429in 6.8/126 BROKEN: Bounded wait, 3 times; INCONCLUSIVE (198)
```

## OVN, overload and slow hosts, at 7d834da9

The machine's cores waited 157 s for real ones during this release's runs with the first seeds, and 11 and 13 s during the others.

```
ovn-match --filter kernel, under taskset -c 0-7
0.3.1 83101 0/30022 31.5/110/201 c2.0 HELD    OVN p50/p99 730.2/975.2
0.4.0 83101 0/30022 18.1/58.4/120 c2.9 HELD
0.3.1 83102 0/30130 21.5/58.6/106 c2.0 HELD   OVN p50/p99 697.1/993.2
0.4.0 83102 0/30130 8.6/19.6/35.0 c2.9 HELD
0.3.1 83103 0/29888 21.2/77.8/167 c2.1 HELD   OVN p50/p99 721.7/916.4
0.4.0 83103 0/29888 10.6/22.6/35.4 c3.0 HELD

kestrel-peak --real-hosts 500, with 3 s at 2,000, then 3 s and 6 s at 40,000
83201 P1 67979/120592 429in 44.3/3067 P2 132054/239738 365/2530/3706 429in 25.2/3090 INCONCLUSIVE (36712)
83202 P1 58854/119419 429in 21.1/3139 P2 134125/239492 237/1960/3232 429in 7.4/209 INCONCLUSIVE (31396)
83203 P1 65886/119469 429in 31.4/3139 P2 138189/239351 222/1814/3246 429in 13.3/229 INCONCLUSIVE (30024)

restless-fleet --real-hosts 500, cut to 30 s: hosts are slow from 10 s, and one is off from 14 to 24 s
83301 0/60153 11.3/3405/5334 sm 42.5 B 9.7/29.6/41.0 sm 20.1 F0 by 28.0 HELD
83302 0/60744 9.8/3198/5357 sm 397 B 9.1/27.9/40.7 sm 18.5 F0 by 23.7 HELD
83303 0/60768 10.1/3667/5544 sm 406 B 9.3/28.9/54.3 sm 18.7 F0 by 23.9 HELD

outage-backlog --real-hosts 500, with 3 s before the outage and 15 s after it
83401 0/96543 F0 20412/35289/36694 rec 3.39 P2 455/6400/7065 P3 9.3/29.7/41.1 INCONCLUSIVE (15)
83402 0/96715 F0 20924/35700/37282 rec 3.69 P2 529/6758/7393 P3 9.2/29.2/48.3 INCONCLUSIVE (43)
83403 0/96238 F0 18681/33774/35263 rec 2.48 P2 83.1/4785/5502 P3 10.2/37.9/89.5 HELD

hot-tenant --real-hosts 500 --duration 16s --ignore-holds
83501 0/79640 29.4/123/171 sm by phase 19.3, 49.8, 17.9 HELD
83502 0/80304 30.2/120/157 sm by phase 59.5, 58.6, 17.7 HELD
83503 0/79785 32.3/129/169 sm by phase 18.9, 76.4, 19.6 HELD
```

## On a busy machine, at 3d9add83

```
mass-enrolment --hosts 2560 --hosts-per-process 100 --duration 3s, on four cores
83701 0/655 87.8/251/296 INCONCLUSIVE (9)
83702 0/581 82.8/192/245 INCONCLUSIVE (9)
83703 0/583 52.9/121/135 BROKEN: No needless drop, 9 times (healthy leases lost); INCONCLUSIVE (40)

scripts/measure-agent.sh kernel workloads/kestrel-peak.json --real-hosts 100 --seed 83801, with CPU time from /proc
empty: leased after 1378 ms, 0.61 s of CPU in 20 s, VmHWM 52 MB
restarted: leased after 661 ms, 0.70 s of CPU in 20 s, VmHWM 55 MB

go test ./internal/controller/api -run xxx -bench OneChange -benchtime 20x, on four cores
44.30 cli-ms 30.72 cli-start-ms 7.159 client-ms 7.350 http-ms 12.55 new-client-ms 10.32 new-http-ms
```

## Older figures

The manual gave these before. The first table is `kestrel-peak --duration 15s --seed 93`, three times in turn.

| | goal | d96319a2 | 0.3.1 |
| --- | --- | --- | --- |
| p99, ms | 35 | **51** (54) | 57 (60) |
| p50, ms | | 13 (14) | 15 (15) |
| p99 of tenants of at most 100 VMs, ms | 20 | **26** (28) | 33 (36) |
| Controllers' cores | 3 | **6.4** | 6.2 |
| Largest controller, GB | 1 | **1.2** | 0.73 |

| other goals | goal | result | commit |
| --- | --- | --- | --- |
| Highest rate with p99 under 250 ms and nothing refused (separate machines, 3 controllers) | 30,000/s | **6,000/s**; at 9,000, 1.2% are refused | cbae1dc |
| `ovn-match` on kernel hosts, p99 [beside OVN](../decisions/kernel-filter.md#beside-ovn) | 50 times lower | **27 times**: 45 ms against 1,213 | 29a7edd |
| A packed host's memory with a tenant of 100,000 VMs, on 20,000 hosts | 8 MB | 6.3 MB | b9e4d15 |
| [One real agent](../../docs/contributing/lab.md#one-real-agent) with the two largest tenants: peak memory | 40 MB | **44 MB** | b9c63ae |
| The same: leased after a restart | 0.3 s | 0.26 and 0.30 s | b9c63ae |

The goals are a p99 of 150 ms at the peak's rate, and no refusal in a burst. These are single runs on shared hardware, the first two on [separate machines](../../docs/reference/scale.md#the-machines).

| workload | p99 of accepted changes, ms | refused | commit |
| --- | --- | --- | --- |
| `huge-tenants` | 141 | none | e8b9a7a |
| `idle-to-burst` | 170 | none | e8b9a7a |
| `burst` | 129 | **0.4%** | 83541f4 |
| `bulk-rules` | **378** | none | e5b7ede |
| `bulk-members` | **5,400**, and 3 changes broke Bounded wait | 33% | e5b7ede |

`bulk-members` asks [more of the packed hosts than their cores can do](../decisions/scoped-delivery.md).
