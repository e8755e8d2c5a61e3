# Edits of one change

**Problem.** Edits meet in a half-built record: a move leaves its VM with no host until placement, and any restart clears the host's report. Five bugs came of later edits that read those fields, and two stopped every controller for good, since a committed entry is applied again at each start.

## Pairs that are refused

| option | outcome |
| --- | --- |
| Mend each reader | Tried in the review that found the bugs. With a test added to `originFor`, random changes still found a wrong origin. |
| Place a VM in the edit that moves it | Not tried. Placement needs the whole change, so that a deletion can make room. |
| Refuse an edit that judges a VM's host, disk or report once an earlier edit has changed its power, place or disk | Chosen. It is one function, `checkAsStored`. |

It goes by the record and not by the kinds of edit, so an edit that changed nothing bars no other. These still work, since they read nothing that is unset: a reset after a discard, a create or a reset; a repeated recovery; an unrescue of a VM that is not in rescue; and any move of a VM with no disk.

## A panic is a refusal

Planning stores nothing, and every replica plans from the same state, so all refuse alike. The refusal's text is constant, and its trace stays out of the results' hash. A replica that alone panics gets another hash, and halts as for any other difference. Storing has no such guard, since half a write cannot be undone.

The code is `conflict`, not `internal`: the Go client takes `internal` to leave a write in doubt, and this one is settled. `status` gives a warning and not a problem, or any tenant who had found such a change could make the cluster unhealthy.

The guard is off in a test's program. To turn it on only in the daemon would have left each offline replay to remember it, and to check results in the tests' helpers would have missed those that call `Apply` themselves.

## Steps

Edits count the work that grows with stored objects: rules searched or moved, VMs swept, released addresses and snapshots read. The count is checked before each edit, so no single edit is refused. The limit, 2,500,000, lets 5,000 edits each find a rule by its id in a full group of the default quota. A step takes about 12 ns.

`BenchmarkRepeatedEdits` has 34 shapes of change on a tenant at its default quotas, and `BenchmarkEditsOfManyGuests` seven on 5,000 guests. In single runs on four shared cores, none took over 16 ms to weigh. The dearest to apply were 5,000 recoveries (191 ms), 5,000 moves (177 ms), resets (109 ms) and deletions (100 ms), all linear in the VMs. The recoveries took 462 ms, over half of it to copy the trail's entry once for each VM, which is now done once.

## Tests

`TestEveryShortChangeOfAGuest` plans every change of two or three of 24 edits from 15 states, and applies a seeded sample, or all with `-short-changes.all`. The three `TestCompoundChanges…` draw longer ones, and take `-compound.seeds`. All compare each value in memory with that of a loaded state, which has counted its totals from nothing.
