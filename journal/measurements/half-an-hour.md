# A controller's memory over half an hour

The goal is that memory stays flat at Kestrel's peak. [An earlier run](../decisions/apply-cost.md#memory-over-half-an-hour) had only 80 hosts.

## The method

The workload was `kestrel-soak` in one phase, with 2,000 changes, 100 replaced VMs and 500 probes a second, and seed 7302. It had all 9,000 tenants and 120,000 VMs, but **1,000 hosts**, of which 960 were stubs.
A first try on 4,000 hosts was starved of CPU, since other work kept the machine's 32 cores at a load of 150 or more.

Each minute we had each of the three controllers collect its garbage and write a heap profile, through the socket that `--profile` gives it. The figures are those profiles' live MB, as means over the controllers and three minutes. Single ones differ by about 40.

| minutes | 1 to 3 | 4 to 6 | 7 to 9 | 10 to 12 | 13 to 15 | 16 to 18 | 19 to 21 | 22 to 24 | 25 to 27 | 28 to 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Live heap at bbdd02d3 | 399 | 445 | 515 | 524 | 567 | 549 | 552 | 574 | 588 | 637 |
| of which changes kept for hosts | 61 | 66 | 76 | 70 | 112 | 118 | 101 | 110 | 136 | 179 |
| Live heap with the fix (0479bd6d) | 343 | 370 | 400 | 408 | 410 | 410 |  |  |  |  |
| of which changes kept for hosts | 44 | 40 | 46 | 42 | 40 | 41 |  |  |  |  |

The first run answered 3.6 million changes and refused 9.8%. It was inconclusive about time, but no packet was wrongly allowed or denied, and no healthy lease was lost. Its largest controller was 2.0 GB.
The second was flat from minute 10 to 18, and refused nothing in that time. **It was shorter, and its machine less busy, so half an hour has not been run with the fix.**
A third, of 20 minutes at 3d9add83 with seed 7411, held 435 to 446 MB from minute 9 to 13. Other work then took the load to 260. The heap rose to 574 MB, and had fallen to 475 by minute 19.

## What grew

- **Idempotency keys** fill their room in the first ten minutes or so, and then hold about 120 MB. That is by design.
- **Changes kept for hosts** grew throughout, though they are forgotten within a minute. A lane lists the logs that a rack lacks in a slice that it uses again, and a long list left its end there.
  Each such end held the large tenants' logs as they had been. Lists are longest when hosts are behind, so a quiet machine might never have shown it. The lane now clears the list.

At minute 12 we took that growth for the rise and fall between two trims, and were wrong.

## Disk

From minute 10 to 30, one controller's history grew by 501 MB for 2.49 million changes, or about 200 bytes each. At that run's 2,200 a second, a week takes 270 GB. That agrees with [the manual](../../docs/tenants/history.md#how-much-is-kept), which plans for 220 bytes.
The rest of its folder stayed between 110 and 160 MB.
