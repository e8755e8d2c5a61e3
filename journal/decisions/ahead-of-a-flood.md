# Small tenants' changes go ahead of a flood's rounds

In `hot-tenant`, a flood [multiplied small tenants' p99](scheduler-under-faults.md#at-full-size) by four or more. The goal is 1.5, and it is still missed.

**Wrong guess:** that the scheduler's wider window did it. The earlier scheduler is nearly as slow, and on a quiet machine the queue takes no time.
The time goes in the link. In a flood each host lacks more than a packet of the wide tenant's edits, so a small tenant's update was held for the next round.

Each run is `hot-tenant --real-hosts 500 --duration 16s --ignore-holds` on 32 cores. The times are small tenants', in ms. Only about 470 of their changes fall in the flood, so a p99 rests on five.

| option | seed | p99 before the flood | p50 and p99 in it |
| --- | --- | --- | --- |
| As it was | 7143; 7145; 7152 | 17; 18; 17 | 23, 74; 22, 66; 23, 59 |
| The scheduler of 9eb30daa | 7143; 7145 | 19; 17 | 25, 65; 23, 55 |
| An update is heavy only from 28 KB | 7144 | 28 | 24, 71 |
| That, and 28 KB may go ahead of a round, with no budget | 7144 | 18 | 14, 43 |
| **7 KB may go ahead, up to 8 MB a second for each lane** | 7151; 7152; 7153 | 17; 17; 19 | 17, 117; 12, 48; 12, 41 |

Nothing was refused. Every promise held, except that 7151 stalled for 2 s and was inconclusive. The others stalled for under 0.9 s.
On seed 7152, the p99 of all changes in the flood went from 109 to 116 ms, and the controllers' cores from 9.7 to 9.5.
The chosen form leaves slow hosts their protection, and bounds what a busy region spends on repeats. It has not run on separate machines, where such an update is up to six packets.

Four more runs lost CPU to the machine's host, and had a p99 of 41 to 62 before the flood. In it they had 264 as it was, 185 with the earlier scheduler, and 140 with no budget.
The fourth held each tenant to two writes in flight. That gave 97, but refused 41% of the flood's phase, so it was dropped. No run came near the 1,809 ms that was once seen.

**What is left.** The median is now 1.6 times its calm value, and the p99 2.2 to 2.9 times, in the two conclusive runs. The bench's busiest worker is at 0.8 to 0.9 of a core in the flood, so some of the tail may be the bench's own. Separate machines would tell.
