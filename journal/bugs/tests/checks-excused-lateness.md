# The checks excused late changes

[Bugs 81 and 82](../../bug-numbers.md). Found by a reading of the checker, the simulation and their history.

| the excuse | now | test |
| --- | --- | --- |
| On the bench, any wait up to 5.5 s passed with no fault. | It gets the slack. A change other than a revocation gets the queue's 3 s too, while a 429 shows an overload. | `TestBoundedWait` |
| Any stall passed 5.5 s of lateness. | It explains only its own length, and the run is then inconclusive. | `TestAStallMakesARunInconclusiveAndExplainsOnlyItsOwnLength` |
| Refusals were not judged. | A 429 under fair share breaks Good neighbours, or Revocations never queue. Any refusal of a revocation is held to the time of a wait. | `TestRefusals` |
| A drop at a host that was loading counted as lost. | It is a drop, and needless unless that host or a controller had a fault. | `TestADropAtALoadingHostNeedsAFault` |
| Two thirds of the seeds, those with loss between controllers, were strained throughout. | Their losses explain no time at all. We meant to allow some for each, but the seeds did not need it. | `TestALongWaitIsCaughtThoughControllersLoseMessages` |
| A VM that moved away and back kept its port. | Its host restarts it. The record says when, and only flows from before then end. | `TestAVMThatMovesAwayAndBackLosesItsFlowsOnlyWhenItStops` |

**What we tried.** With no allowance for a loading host, 2 seeds of 600 failed (40 and 328). In both, slow loads had kept a host from a tenant for over 5 s. Grants then stop waiting for it, and its VM has not started.

**One rule was too strict.** A witness whose agent lost its files in a brief kill counted as able to vouch, though it has no roster (seeds 7108095 and 7109054 at d6dcc88). It now counts once a replica has served it.

**What the checks still miss.** The record shows no capacity, so a 429 is judged only under a third of an equal share of the run's best second. Good neighbours' packets are judged only as No needless drop judges them.
A packet for a VM that is loaded but has yet to start counts as lost, in the simulation alone. No promise covers it: a create returns only once the VM runs. That ends when the VM starts, and not when it is reported.
A stop ends flows only if the log asked for it. Any other fails the seed. [The other loosened limits](limits-loosened.md) have their own page.

**Cost.** On busy machines the bench is often inconclusive, where it passed.
