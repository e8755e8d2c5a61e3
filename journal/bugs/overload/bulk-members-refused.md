# Large changes of members are late or refused

Part of [bug 78](../../bug-numbers.md). The bench's `bulk-members` showed it at 4,000 hosts on 32 cores: a third of the changes were refused. **It is open** where hosts share cores as they do there.

**Cause.** The workload makes about 20,000 edits a second, and [every host needs all those of the large groups](../../decisions/scoped-delivery.md). A host that keeps up uses 13 to 17 millicores.
That is little for a real one, but 4,000 need over 50 cores, and the bench gives them about 20. To refuse is then right, and the changes that are taken are late.

`bulk-members --hosts N --seed 25480`, one run a row, on five cores that other work was also using. Controllers and driver took 1.5 to 1.8 of them.

| hosts | s | | millicores a host | refused | leases lost | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 20 | | 17 | 0 | 0 | Every promise held, with no excuse. The slowest change took 157 ms. |
| 200 | 20 | before [the window](tenant-swamps-slow-host.md) | 13 | 0 | 0 | Broke Bounded wait. The slowest took 389 ms. |
| 200 | 20 | | 13 | 0.6% | 0 | Inconclusive: the machine could not keep time. |
| 625 | 40 | as many to a core as 4,000 on 32 | 4, all that there was | 24% | 0 | Inconclusive. |

A smaller fleet has smaller groups, so the first row is a lighter test than 4,000 hosts on machines of their own. That was not run.

**Tried.** Charging a slow host's load to its own tenants. It keeps a starved minority's leases, but makes no CPU, so the refusals stay.

**Test.** `known-issues/run bulk-members`, which is expected to fail. It now scales the fleet to the cores, since on five 4,000 hosts had not loaded after three minutes.
