# Copying the sets of flows held up an agent's start and stop

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of the packet path.

**How it showed.** After 69,000 stray packets from outside, a start took 5 to 8 s. With 180,000 listed flows or more, a stop took 30 s. Either way the lease ran out. A flush 3 s after a start ended the connections from before the upgrade.

**Cause.** Each table's sets are filled from the other's. Linux walks a set from its start for each message of a reading, so the time grows with the square of a size that tenants and outsiders decide. A start waited for the host's sets, a stop for the VMs', and nothing was added until all had been read.

**Fix.** A start or a repair copies at most 2,000 elements of each of the host's sets. The rest is copied beside all other work, as it is read, and stops within one message. Until then the new table leaves to the other whatever could be the host's. Listed flows that have mappings are also asked for by key, connections first.

**Tests.** `TestNeitherAStartNorAnEndWaitsForALargeSet`, `TestATableThatIsLearningTakesNoFlowOfTheHosts`, `TestTheHostKeepsItsTunnelAmongManyFlows` and `TestAMappedFlowIsCopiedByItsKey`.

**Cost.** A reader of our own, since the library's cannot stop. An agent that stops just after a flush no longer finishes the copy first.

**Left.** What has not been copied is lost if the other table goes too: `TestKnownAFlushJustAfterAStartLosesListedFlows` and `TestKnownARestartJustAfterAFlushGivesACrowdedHostsTunnelToAVM`. With 180,000 mappings it takes 0.6 s to find the keys and 2.7 s to copy them.

**What failed.** In the order of their keys, 72 of 100 connections had been copied after 3 s. To rebuild the set from the mappings alone was rejected on paper: it would list again a flow whose port the host has used since both tables were lost.
