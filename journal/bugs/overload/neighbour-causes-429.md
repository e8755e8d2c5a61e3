# A quiet tenant got 429 beside a busy one

[One scheduler](../../decisions/scheduler.md) has since replaced the admission that this page describes.

[Bug 74](../../bug-numbers.md). Model testers of the record and of the clients found it.

**How it showed.** With commits of 50 ms, one tenant sent revocations of 5,000 edits from 96 connections. Another asked for a thirtieth of what that one was served, and had 1,038 of 14,119 writes refused.
On an idle cluster, two tenants' creates of 100 VMs waited for a dead host, and a third tenant's first request got 429.

**Causes, and their fixes.**

| cause | fix |
| --- | --- |
| The queue remembered no rates. A long line refused whoever came, even if another tenant, in the other lane, had made it long. | It remembers what each tenant was served, halved each second of the log's work. From that and what waits it works out the max-min fair share. A tenant under it is refused neither on arrival nor later. |
| One large change filled the window, so all others got a few requests in between two of them. | Large requests have a window of their own. |
| A large create kept its turn until its VMs ran, or for 5 s. | The turn ends when hosts have the change, or when no further host has taken it for 225 ms and the typical host keeps up. |
| The wait for any turn (reads, history, files, creates) ended in 429 after 1.5 s, whoever held it. | Only the wait behind a tenant's own requests does. |
| A request kept its tenant's place while it waited behind other tenants, so the tenant's next one counted that wait as its own. A model tester of the clients found this after the fixes above: behind ten neighbours' creates and a dead host, the second of two creates got 429. | The 1.5 s run only while one of the tenant's requests has a turn. |

Afterwards none of the quiet tenant's 16,075 writes was refused, on the same 8 cores. Their median was 165 ms in place of 222, and the slowest took 808 in place of 1,213. The third tenant's create took 0.45 s.

**Tests.** `admission`: `TestATenantUnderItsShareIsNeitherRefusedNorHeldUpByHugeChanges`. `api`: `TestLotsThatWaitForADeadHostHoldUpNoOthers`. `share`: `TestOnlyItsOwnTenantCostsARequestItsTurn`, `TestAWaitForOtherTenantsDoesNotCountAgainstTheNextRequest`.
Each fix was undone in turn, and its test failed, except the fair share: no test noticed that, so `admission` now has `TestALineThatOthersMadeLongRefusesNoTenantUnderItsShare`, in which 15 of 18 light writes are refused without it.
The three cases that showed the bug pass on 4 cores, with and without their trigger.

**Cost.** Up to two windows are in flight, which doubles the bound on the wait of the controllers' own commands. A request behind other tenants' turns waits for as long as its client does.
A dead host can still delay another tenant's large create, by up to 450 ms for each two lots ahead of it. Lots leave sooner than before, and that was not tried with 20,000 hosts.

## A neighbour on other controllers

A model tester of the core then sent the same flood to two controllers, and the quiet tenant to the third.
Alone there, it had all that was served, so it was never under its share. And it could have only 16 requests in flight, since that limit grows with others' work on the same controller.

Each controller now counts, from the log, what tenants have had through the others. The heaviest of them counts as if it were served here, for the fair share and for the room in flight.
The rest are left out: all under their share may wait, and that line would otherwise grow with the number of controllers.

| the quiet tenant, on 5 cores | served | refused | median | slowest |
| --- | --- | --- | --- | --- |
| before | 6,148 | 157 | 343 ms | 1,105 ms |
| after | 11,390 | 0 | 142 ms | 677 ms |

**Tests.** `TestAFloodThroughOtherControllersCostsALoneTenantNoRefusal`, `TestALoneTenantThatMustWaitForAFloodElsewhereIsStillUnderItsShare`. A tenant that floods the others itself is still refused.

**Cost.** The applier takes the queue's lock once for each batch that has another controller's changes, and the share is worked out twice. Neither was timed at full size.

## What is left

A flood elsewhere from many tenants, each lighter than the one that is alone here, is not seen. The lone one is then over an equal share.
When thousands of tenants together ask for twice what the log takes, the share is about one request a second, and a tenant that sends two a second had 1 of 16 refused on the simulated clock
(`TestKnownAFloodFromThousandsOfTenantsCostsALightOneARefusal`). We tried a share for each lane, which leaves waiting grants out of the revocations' share. That tenant was then spared,
but accepted revocations took 620 ms at p99 in place of 170, so it was undone.
