# The runs behind the figures of 0.5.0

These are the runs that [performance.md](../../docs/reference/performance.md) and [scale.md](../../docs/reference/scale.md#faults-at-4000-hosts) summarise. [Earlier trials](cost-of-0.5.0.md) followed the cost of the fixes as they were made.
Each section but the last had a fresh 32-core AMD EPYC VM to itself, on which 0.4.0 (33c3772b) and this release took turns. The lines have the form of [those of 0.4.0](release-0.4.0.md).

## The peak and `ovn-match`, at fb0f6cbe

The machine's cores waited 45 s for real ones in the first runs of 0.4.0, 26 s in the second of this release, and at most 8 s in the others. One small fix of a message came after this commit.

```
kestrel-peak --duration 15s
0.4.0 92101 0/30083 15.8/59.4/106  sm 36.7 cr 69.3 c6.0 1100MB HELD
0.5.0 92101 0/30083 13.7/51.0/98.0 sm 32.4 cr 52.0 c6.3 1135MB HELD
0.4.0 92102 0/30082 11.8/43.7/60.6 sm 23.4 cr 44.6 c6.3 1164MB HELD
0.5.0 92102 0/30082 15.5/50.2/69.0 sm 31.1 cr 57.6 c6.4 1171MB HELD
0.4.0 92103 0/30289 11.7/45.3/76.8 sm 24.0 cr 45.8 c6.3 1147MB HELD
0.5.0 92103 0/30289 12.8/45.6/132  sm 24.8 cr 50.3 c6.4 1166MB HELD

ovn-match --filter kernel, under taskset -c 0-7
0.4.0 93101 0/30205 10.0/22.1/40.3 c3.0 HELD
0.5.0 93101 0/30205 10.9/24.5/44.2 c3.0 HELD
0.4.0 93102 0/29922 9.0/19.5/44.6  c3.0 HELD
0.5.0 93102 0/29922 10.1/20.9/30.6 c3.0 HELD
0.4.0 93103 0/30030 8.4/19.2/45.5  c3.0 HELD
0.5.0 93103 0/30030 10.2/19.3/28.8 c3.0 HELD
```

## Rates, at 10966d36

```
kestrel-peak --rate 10000 --duration 10s
0.4.0 92201 0/99886  73.9/196/326 sm 160 c8.0 1269MB INCONCLUSIVE (220)
0.5.0 92201 0/99886  88.3/202/264 sm 176 c8.3 1233MB INCONCLUSIVE (13)
0.4.0 92202 0/100389 65.2/156/210 sm 135 c7.8 1228MB HELD
0.5.0 92202 0/100389 78.5/188/276 sm 163 c8.1 1313MB INCONCLUSIVE (59)
0.4.0 92203 0/100080 65.7/157/198 sm 136 c7.8 1231MB HELD
0.5.0 92203 0/100080 81.0/222/312 sm 182 c8.1 1415MB INCONCLUSIVE (379)

kestrel-churn --duration 10s
0.4.0 92301 0/30191 27.3/77.9/118 sm 39.4 cr 85.9 c7.0 HELD
0.5.0 92301 0/30191 33.4/110/253  sm 83.1 cr 143  c7.2 INCONCLUSIVE (1)
0.4.0 92302 0/30310 28.7/80.0/105 sm 39.0 cr 86.0 c7.0 HELD
0.5.0 92302 0/30310 29.9/77.9/104 sm 42.0 cr 82.5 c7.2 HELD
0.4.0 92303 0/29815 27.1/74.5/133 sm 48.6 cr 81.7 c7.1 HELD
0.5.0 92303 0/29815 32.4/93.7/156 sm 56.6 cr 106  c7.2 HELD

leader-killed --duration 20s
0.4.0 92501 0/40028 10.1/42.5/94.2 F0 9.6/42.9/69.4  HELD
0.5.0 92501 0/40028 13.4/48.8/94.5 F0 13.1/48.4/69.8 HELD
0.4.0 92502 0/39987 10.0/42.5/80.5 F0 9.2/41.4/75.2  HELD
0.5.0 92502 0/39987 11.8/45.7/108  F0 11.2/46.8/96.5 HELD
0.4.0 92503 0/40390 10.5/42.7/75.0 F0 10.2/42.6/57.2 HELD
0.5.0 92503 0/40390 13.1/50.9/108  F0 12.8/47.5/81.7 HELD
```

The first two workloads had run once before with the same seeds, ahead of `third-lost` below. A mistake in the command cut off that output, so nothing is known of those runs.

## A third of the racks, at 10966d36

```
third-lost
0.4.0 92401 780/141591  16032/54247/56360 rec 6.1 INCONCLUSIVE (2567)
0.5.0 92401 0/141591    12.2/4672/5591    rec 2.3 INCONCLUSIVE (47)
0.4.0 92402 0/140364    10.4/4546/5447    rec 2.5 BROKEN: Bounded wait, 24 times; INCONCLUSIVE (2)
0.5.0 92402 0/140364    13.1/4568/5450    rec 2.3 HELD
0.4.0 92403 3529/140647 14511/never/never rec 3.5 INCONCLUSIVE (1739)
0.5.0 92403 0/140647    12.2/4570/5411    rec 2.1 HELD
```

Two runs of 0.4.0 waited until the racks had returned, as a run does that [loses most witnesses](../bugs/leases/third-of-racks-held-most-witnesses.md). That can befall either release, so it is no gain of this one.

## Faults, at bd18d280

Each fault has its slowest change in ms, for the seeds 91101, 91102 and 91103. Nothing was refused, no packet was wrongly allowed or denied, and no healthy host lost its lease.
One create failed with `vm_failed` in the first run of 0.4.0, and in the first two of this release. That was not traced.

```
zone-rows --real-hosts 3950
             0.4.0                 0.5.0
F0      5381  5407  5526      5386  5403  5555
F0 a12   115   120   107       113   142   105
F0 rec   4.7   3.0   2.8       2.7   2.4   2.6
F1      5630  5663  5581      5800  5649  5632
F2      6709  6744  6820      6755  6719  6730
F3      5727  5668  5608      5721  5688  5612
F4      5402  5224  5243      5265  5341  5262
F5       219   118   114       140   128   123
F6        99   126   104       131   128   116
F7       113   108   126       137   143   123
F8      5564  5580  5543     14049  5572  5632
INCONCLUSIVE 65    5     4         9    20     1
```

## Snapshots and Terraform, at bd18d280

```
go test ./internal/host/transfer -run '^$' -bench Snapshot -benchtime 1x -gib 1, in MB/s
           0.4.0              0.5.0
plain    294 1897 1829    1802 1731 1819
first    713  683  703     304  277  309
second  1447 1368 1426     394  350  338
restore  739  794  761     344  328  308

go test -C terraform -run '^$' -bench ., in seconds for an apply
1x300    0.68 0.59 0.61    0.55 0.59 0.69
100x100  3.10 2.92 2.80    2.87 3.23 2.97
```

Snapshots in a folder take 2.3 times as long, and four times as long if nothing has changed. Since 0.4.0 they are encrypted, and a child process does the folder's work. The shares of those two were not measured.

## The simulation, at 1dcef46d

Of the 100,000 seeds from 4,100,000, four failed. None passed a packet wrongly.

| seed | cause |
| --- | --- |
| 4149978 | The known issue `rare-late-change`. |
| 4151248 | The known issue `two-old-requests-delay-loss`. |
| 4157543 | The known issue `starved-host-lapses`. |
| 4176534 | [A gap in a check](../bugs/tests/simulation-missed-what-hosts-said.md), since mended. |
