# Hosts lose their first leases as a large fleet joins

Part of [bug 78](../../bug-numbers.md). The bench showed it with 20,000 hosts on 32 cores: 16,332 leases were lost. **It is open** where one machine carries the whole fleet. On separate machines, eight starts of 20,000 hosts [lost none](../../decisions/joins.md#on-separate-machines).

**Cause.** The bench starts every packed host at once, and each needs 10 to 35 ms of CPU to start and join. A real host has that at once. A worker with hundreds of them has seconds of work queued,
and the renewals of the first to be leased wait behind it. The workers stood still for 2 to 5 s, and a host that does so for 4 s must be fenced.

`mass-enrolment --hosts N --seed 21907`, one run a row, with five controllers, on five cores that other work was also using. The large run had 625 hosts to a core.

| hosts | to a core | to a worker | | until all were leased, s | CPU meanwhile: hosts, controllers, s | longest stall, s | pulls given up | leases lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 800 | 160 | 100 | | 2.5 | 8, 4 | | 77 | 0 |
| 1,600 | 320 | 100 | | 6.0 | 19, 7 | | 113 | 0 |
| 3,200 | 640 | 100 | | 33 | 112, 40 | 2.1 | 7,038 | 2 |
| 3,200 | 640 | 1,600 | | 33 | 66, 71 | 5.0 | 5,976 | 419 |
| 3,200 | 640 | 100 | controllers on two of the cores, hosts on three | 25 | 68, 39 | 4.9 | 2,702 | 1 |
| 3,200 | 640 | 100 | patient pulls | 21 | 74, 24 | 1.8 | 4 | 133 |
| 3,200 | 640 | 1,600 | patient pulls | 24 | 50, 51 | 4.2 | 3 | 0 |

Three more runs of 3,200 lost 1,480, 0 and 1. So the rule holds while the whole start is about one lease of work for the cores, and fails by chance when it is four to six.

**Tried.** Starved hosts take their controller for silent, and begin their first pull again, twice each. *Patient pulls* wait at least 5 s before that.
They saved a third of the work, but leases were still lost, and every host would leave a dead controller too late to beat its fence. It was not kept.

**Not tried.** Patience for a host's first pull alone, which has no lease to lose. It would shorten such a start, and by these runs not save its leases.

**Since then** [a cold return has become cheaper](../../decisions/cold-return.md), and 640 hosts to a quiet core lose no lease. The script that showed the loss is gone.

## Traced again

Hosts also lose leases with no worker standing still for over 1 s. We logged each first lease and each lapse, with 1,200 hosts to a core and the controllers on the same cores. There are two causes.

1. **A first grant can be nearly over when the host can use it.** Its answer is slow, and so is the pull of its version. The three hosts of 2,400 that lapsed had 249 ms, 244 ms and less than nothing left. Witnesses are asked to vouch only after a first lease, and take 750 ms.
2. **Renewals take 2 to 6 s** where five controllers and 1,200 hosts share one core. That was so for all seven that we looked at, of the 121 that lapsed.

We tried passing over a first grant that is over 4 s old. Each cell is one run of 50 s.

| hosts that lapsed | as it is | with that |
| --- | --- | --- |
| 2,400 on two cores | 3 | 0 |
| 1,200 on one core | 121; an earlier run lost 1 | 1 |

It was not kept. It lets no packet pass sooner, since the host only stays dark in place of lapsing. And a host whose every grant takes that long would never be vouched for.
Neither cause is shown to be that of the nine leases that were lost on separate machines while a fleet loaded.

**Test.** `TestHostsThatStartAtOnceKeepTheirFirstLeases`, which is that dense only on two cores.
