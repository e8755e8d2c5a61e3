# The runs behind the figures of 0.6.0

These are all the runs that [performance.md](../../docs/reference/performance.md) summarises. None was repeated or left out. Each section had a fresh 32-core AMD EPYC VM to itself, on which two builds took turns, the older first, unless it says otherwise.
"0.5.0" is c38107fe with [the mended bench](../decisions/region-on-one-machine.md). A heading such as `kestrel-peak --duration 15s` stands for `bin/palisade-lab bench workloads/kestrel-peak.json --duration 15s --seed N`.

A line has the build, the seed, the changes refused and due, and p50/p99/the slowest of the accepted ones, in ms. "Never" is a change that ended in an error.

| key | meaning |
| --- | --- |
| `sm`, `cr` | p99 of small tenants, and of creates |
| `c`, `MB` | the controllers' cores, and the largest one's memory |
| `st` | the seconds for which some part of the bench stalled |
| `rd` | reads that failed, and p99 of a read of one object |
| `P` | p99 in each phase, with its refusals in brackets |
| `F`, `by`, `ret`, `rec` | the times during the fault, p99 of bystanders, the times in the 15 s after it, and the seconds until its hosts were back |
| `FL` | a flood's best, offered and served rates; `ref` is p99 of a refusal, and `rec` the seconds until the times were as before |
| `BW`, `RQ`, `GN` | how often Bounded wait, Revocations never queue and Good neighbours broke |
| `INC` | inconclusive, with the number of changes, packets or hosts that were late during a stall |

Unless a section says otherwise, no change was lost, no probe was wrongly allowed or denied, and no healthy host lost its lease.

## The peak and `ovn-match`, at d2f2b79b

The machine's cores waited 1 to 8 s for real ones in each build's turn.

```
kestrel-peak --duration 15s
0.5.0 106101 0/29929 13.8/47.7/68.8 sm 25.7 cr 52.1 c6.38 1143MB st0.33 HELD
0.6.0 106101 0/29929 12.7/52.0/109  sm 28.8 cr 57.0 c6.70 860MB  st0.62 HELD
0.5.0 106102 0/30204 14.8/54.1/133  sm 33.6 cr 55.4 c6.67 1177MB st0.48 HELD
0.6.0 106102 0/30204 11.7/45.2/71.1 sm 25.0 cr 51.7 c6.74 914MB  st0.41 HELD
0.5.0 106103 0/30190 13.0/48.4/96.8 sm 26.8 cr 47.8 c6.37 1181MB st0.34 HELD
0.6.0 106103 0/30190 12.4/50.2/100  sm 26.0 cr 50.9 c6.73 837MB  st0.58 HELD

kestrel-peak --duration 15s --event-readers 10000
0.6.0 106101 0/29929 13.6/49.7/115  sm 28.9 cr 60.5 c7.02 908MB st0.46 HELD
0.6.0 106102 0/30204 11.3/44.7/80.2 sm 24.1 cr 46.2 c6.76 918MB st0.40 HELD
0.6.0 106103 0/30190 12.3/47.3/75.9 sm 24.9 cr 50.3 c6.89 895MB st0.43 HELD

kestrel-peak --duration 10s --rate 10000
0.5.0 106201 6/100379 88.5/242/379 sm 201 cr 346 c8.52 1345MB st8.98 INC 79
0.6.0 106201 0/100379 83.2/207/275 sm 175 cr 243 c8.50 1062MB st9.55 INC 55
0.5.0 106202 0/99818  88.1/199/245 sm 175 cr 211 c8.42 1319MB st9.13 HELD
0.6.0 106202 0/99818  74.7/186/247 sm 160 cr 203 c8.30 998MB  st9.25 HELD
0.5.0 106203 0/100094 81.2/188/263 sm 165 cr 197 c8.35 1386MB st8.84 INC 9
0.6.0 106203 0/100094 86.2/206/263 sm 180 cr 237 c8.67 1004MB st9.55 INC 17

ovn-match --filter kernel, under taskset -c 0-7
0.5.0 106301 0/29993 11.4/24.6/44.1 c3.04 273MB HELD
0.6.0 106301 0/29993 9.2/19.5/44.2  c3.23 255MB HELD
0.5.0 106302 0/30248 11.4/24.3/41.1 c3.04 268MB HELD
0.6.0 106302 0/30248 7.9/16.7/41.2  c3.27 251MB HELD
0.5.0 106303 0/29846 9.5/19.2/32.9  c3.01 266MB HELD
0.6.0 106303 0/29846 9.5/19.4/31.5  c3.29 260MB HELD
```

The peak is no quicker than in 0.5.0, at either rate. It takes a quarter less memory, and 5% more CPU. The two builds' ranges overlap in `ovn-match`.

## Dense hosts and half a region, at d35f0916

This machine was busy. In the six turns, its cores waited 605, 310, 371, 80, 83 and 78 s for real ones. Only the last pair had like conditions.

```
packed-turnover
0.5.0 106401 7701/148408 997/4638/6535 cr 4685 c10.37 1761MB st36.4 P 1144 5634(684) 4682(4618) 3572(2399) INC 78938
0.6.0 106401 0/148408    18.6/65.4/285 cr 44.1 c8.05  916MB  st1.2  P 36.0 170 40.6 39.5 INC 1
0.5.0 106402 3062/147886 517/3670/5384 cr 3468 c10.17 1656MB st34.1 P 756 4870(612) 3582(2423) 2055(27) INC 75854
0.6.0 106402 0/147886    16.9/63.4/378 cr 41.2 c8.16  935MB  st1.1  P 35.1 95.4 34.6 35.5 INC 8
0.5.0 106403 3013/148107 274/3643/9998 cr 3548 c10.50 1728MB st22.6 P 390 4596(352) 3891(2661) 447 INC 51246
0.6.0 106403 0/148107    21.4/64.1/157 cr 55.5 c8.05  933MB  st1.7  P 48.1 115 51.3 53.2 HELD

region --hosts 6000 --rate 2500 --real-hosts 500, with 750,000 reads
0.5.0 106501 27117/238157 779/5133/22767  c11.59 8930MB st39.1 rd 0 2048  P 5903(2580) 6608(6284) 2818(2454) 4097(14698) 3697(1101) INC 134364
0.6.0 106501 10074/238157 398/2452/4922   c11.29 3045MB st36.5 rd 152 689 P 1022(3) 3638(40) 1494 2043(8987) 2391(1044) INC 97485
0.5.0 106502 11800/237401 382/11311/16547 c11.99 8657MB st29.2 rd 0 1802  P 1919 862(199) 711 15876(10600) 9066(1001) INC 109484
0.6.0 106502 9445/237401  171/1913/3771   c11.51 3329MB st22.3 rd 38 440  P 505 728 573 3034(9436) 706(9) INC 41466
0.5.0 106503 13332/236999 203/3185/6306   c11.99 8035MB st19.8 rd 0 960   P 1204 434 505 5547(13233) 980(99) INC 63907
0.6.0 106503 3589/236999  135/1441/2525   c11.56 3029MB st18.8 rd 315 441 P 383 1177 430 1913(3589) 551 INC 27891
```

## A flood of reads: d35f0916, and 41916e1c on top of it

The second build leaves a flood of reads in its connections. It ended the collapse, but the steady load's p99 was worse in all three pairs, so it was not merged. The cores waited 1 to 5 s in each turn.

```
flood-reads; the counts and times after the seed are of changes
d35f0916 106601 1721/22599 3246/36021/38403 2468MB FL 16426 65652 2303  ref 27678 rec never BW 11501 RQ 5028 GN 111
41916e1c 106601 0/22599    12.3/702/1929    728MB  FL 16217 64819 22273 ref 1504  rec 0.8   BW 1421
d35f0916 106602 1424/22931 950/25564/30856  2975MB FL 16446 65662 1322  ref 17308 rec never BW 10658 RQ 5285 GN 223
41916e1c 106602 0/22931    13.6/1941/4118   781MB  FL 15563 62133 17157 ref 2944  rec 2.0   BW 2196 RQ 198
d35f0916 106603 2683/22858 185/32696/38230  3114MB FL 15528 62061 1021  ref 30645 rec never BW 10655 RQ 5531 GN 290
41916e1c 106603 0/22858    12.0/1168/2424   730MB  FL 19951 79743 24933 ref 1529  rec 2.5   BW 1708 RQ 24

the first phase of region for 15 s, --hosts 2400 --rate 1000 --reads 20000 --real-hosts 200
d35f0916 106701 0/20967 51.5/121/205 c10.21 1138MB rd 0 51.9 HELD
41916e1c 106701 0/20967 53.8/135/238 c10.25 1111MB rd 0 62.1 HELD
d35f0916 106702 0/20852 49.9/129/210 c10.26 1102MB rd 0 55.3 HELD
41916e1c 106702 0/20852 57.6/170/256 c10.13 1156MB rd 0 83.8 HELD
d35f0916 106703 0/20950 47.4/112/228 c10.20 1115MB rd 0 50.4 HELD
41916e1c 106703 0/20950 49.4/135/245 c10.24 1126MB rd 0 61.6 HELD
```

## Half a region, and its zone, at ec41f066

This commit adds the cheaper review of a backlog, the scheduler's batches, the gathering of a large tenant's VMs, and less garbage. The cores waited 1 to 12 s in each turn.
Half a region ran on the seeds above, and without 0.5.0, for lack of time. So its gain over d35f0916 is partly the quieter machine's.

```
region --hosts 6000 --rate 2500 --real-hosts 500
0.6.0 106501 5077/238157 128/1139/2689 c11.67 3090MB st16.6 rd 0 396 P 403 331 781 1965(5077) 391 INC 17067
0.6.0 106502 1620/237401 146/769/1072  c11.72 3095MB st17.5 rd 0 295 P 501 627 460 917(1620) 395 INC 25019
0.6.0 106503 0/236999    127/1193/1611 c11.74 3008MB st15.5 rd 7 270 P 339 489 381 1453 345 INC 36379

half-region-zone-cold --real-hosts 240
0.5.0 106801 0/174802 79.0/5203/never c11.55 8448MB st8.2 F 55.8/5484/6370 by 391 ret 101/491/1124   rec 3.3 BW 107
0.6.0 106801 0/174802 66.8/6963/never c10.94 3296MB st7.5 F 412/7327/9171  by 834 ret 74.2/879/1756  rec 3.5 BW 3909 RQ 6
0.5.0 106802 0/175291 67.9/5079/6131  c11.66 8490MB st8.7 F 57.3/5403/5988 by 316 ret 96.2/1408/2976 rec 4.4 INC 747
0.6.0 106802 0/175291 64.9/5092/never c11.11 3671MB st7.7 F 65.7/5419/6655 by 433 ret 75.8/661/1579  rec 3.3 BW 20
0.5.0 106803 0/175244 59.9/5252/never c11.18 8107MB st6.2 F 49.9/5566/6173 by 773 ret 66.0/525/1285  rec 3.1 BW 395
0.6.0 106803 0/175244 57.8/5141/never c10.86 3079MB st6.2 F 51.1/5412/6714 by 409 ret 72.4/744/1599  rec 3.4 BW 408
```

At this size the zone's loss and return are no better than in 0.5.0. Each first late change was due within 6 s of the loss, and so before the return. The slow run with seed 106801 was not traced.
In these turns 1, 3, 0, 6, 2 and 13 changes were committed and then ended in `vm_failed`. None was due while the zone was off. That is the answer for a VM whose host loses its lease, but why 0.6.0 has more was not traced.

## A flood of reads again: ec41f066, and d23ba3f6 on top of it

This design acts from a queue of 2,048 reads in place of 512, and ran first in each pair. It was rejected for its runs on separate machines, so the release's figures are those of ec41f066.
In the six turns the cores waited 205, 302, 104, 34, 1 and 131 s. Only the last steady pair gave a verdict, and it shows no cost.

```
flood-reads
d23ba3f6 106901 0/23196    16.5/884/2332     733MB  FL 12494 50005 17931 ref 1489  rec 0.5   BW 1520 RQ 1
ec41f066 106901 1229/23196 10295/55941/57895 2000MB FL 14452 57843 1701  ref 52559 rec never BW 12163 RQ 4741 GN 19
d23ba3f6 106902 0/22784    14.2/908/2276     732MB  FL 14566 58269 21696 ref 1563  rec 1.0   BW 1992 RQ 51
ec41f066 106902 1946/22784 2485/28624/32687  2101MB FL 16629 66519 2428  ref 24046 rec never BW 11257 RQ 5162 GN 322
d23ba3f6 106903 0/23244    14.6/2560/6358    772MB  FL 15398 61624 14543 ref 4101  rec 7.0   BW 2860 RQ 213
ec41f066 106903 648/23244  6347/31473/33937  1804MB FL 11008 44056 1244  ref 24259 rec never BW 12444 RQ 5949 GN 31

the same steady load as above
d23ba3f6 107001 0/20768 70.8/451/687   c9.85  1138MB rd 0 236    INC 1525
ec41f066 107001 0/20768 89.2/1476/1881 c9.50  1179MB rd 276 1040 INC 6646
d23ba3f6 107002 0/21182 70.6/875/1299  c9.84  1075MB rd 0 367    INC 3375
ec41f066 107002 0/21182 56.9/305/434   c9.84  1093MB rd 0 125    INC 408
d23ba3f6 107003 0/20942 51.5/120/200   c10.06 1140MB rd 0 54.3   HELD
ec41f066 107003 0/20942 54.9/130/192   c10.27 1116MB rd 0 58.6   HELD
```

In the flood itself, p99 of ec41f066's accepted changes was 56,806, 30,322 and 32,871 ms.

## A whole region and overload, at 6f5cdd13

There was no time to run 0.5.0 in turn with these. The cores waited 31, 6 and 4 s in the three turns.

```
region --real-hosts 500 --reads 5000, with 300,000 reads
107101 131846/474658 901/22027/never c13.05 5497MB st48.3 rd 41 1249 P 24628(57026) 6574(25838) 3712(13341) 7846(29826) 4765(5815) No needless drop 2452
107102 89718/475255  697/8371/29729  c13.22 6178MB st36.5 rd 0 854   P 8735(8464) 8873(19838) 8358(15155) 5167(38325) 3037(7936) INC 185753
107103 48751/474001  499/7356/18635  c12.94 5672MB st39.5 rd 51 614  P 1704(23) 9238(5807) 8129(9455) 3607(30216) 2545(3250) INC 241541

flood-changes
107201 129642/266860 335/1326/3488 891MB P 33.7 793(160) 234 1577(129331) 28.3(151) FL 5430 21763 8501 ref 349 rec 0.8 BW 24555 RQ 1968 GN 25
107202 204087/330627 321/1642/3700 872MB P 23.2 604(9) 124 2038(204003) 99.0(75)    FL 6859 27462 6670 ref 469 rec 0.8 BW 28764 RQ 76 GN 17
107203 247813/381007 287/1799/3544 859MB P 19.4 467 86.5 2265(247681) 30.3(132)     FL 7913 31659 6627 ref 437 rec 3.8 BW 38678 RQ 130 GN 6

flood-creates
107301 96917/157245 316/10880/12584 815MB P 31.6 2348 194 11417(96508) 495(409)     FL 1397 5583 487 ref 3387 rec 5.3 BW 37117 RQ 646 GN 17
107302 64271/120801 402/11877/13825 771MB P 39.3 3814(53) 148 12093(63792) 825(426) FL 995 3988 609  ref 3252 rec 4.0 BW 32259 RQ 861 GN 75
107303 72461/141818 432/10542/12098 817MB P 35.9 2480(1) 117 11194(72104) 586(356)  FL 1214 4862 740 ref 3198 rec 5.3 BW 38404 RQ 871 GN 814

crowded-renewals --real-hosts 120 --hosts-per-process 1334
107401 0/100636 94.1/255/407 c5.01 707MB st15.8 INC 1152
107402 0/100250 126/433/659  c5.14 714MB st16.5 INC 10682
107403 0/100163 97.0/265/368 c5.02 703MB st17.3 INC 1638

outage-backlog
107503 0/140470 2650/37584/42632 c4.06 1384MB st4.3 F 23054/38935/42632 ret 1149/11561/13203, and of revocations 998/10473/12072 RQ 1053
```

The region's first run wrongly denied 2,452 probes, the first at 25.3 s, though no healthy host lost its lease. Five of its changes ended in `vm_failed`. Neither was traced.
Each flood of writes first broke Bounded wait as the bench began to gauge the best rate, which is itself an overload.

## What was not run

The peak, `ovn-match` and `packed-turnover` did not run again after ec41f066, which changes where a large tenant's VMs are placed.
Nor did a long run for flat memory, `all-hosts-stall`, `half-region-zone-cut`, lost datagrams, `api-flood`, one real agent, or the applier's replay, whose figures are in [pages.md](../decisions/pages.md#the-result).
