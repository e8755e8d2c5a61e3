# A neighbour's reboot darkened a host that must fetch

Found by a model tester of the fixes for slow hosts. Release 0.3.0 has it too.

**How it showed.** A host was 40 ms away and reached only witnesses. One tenant had 200 VMs there with 32,000 bytes of user data each, and rebooted one.
Another tenant's change of 2,150 rules then took 9 s, the host was fenced, and that tenant's flow lost 5 s of packets.

**Cause.** Any pull brought all of the host's VMs once one had changed, here 6.4 MB. So an update that needed a pull came behind them, and the lane of updates also fetched them by itself.

**Fix.** A pull of updates leaves the VMs out. They have a third lane, for when a load is slow or fails.

**Tests.** `TestAnUpdateWaitsForNoListOfVMs`, `TestAnUpdateIsFetchedWithoutTheVMsAndBesideThem`.

**The first fix destroyed VMs.** Another model tester showed it, and so did the simulation's seeds. As a host was cut off, two lanes began to fetch in one tick, and so with one id.
The lane of loads took the answer to the lane of updates, read the missing VMs as an empty list, and removed them all.
Each lane's ids are now its own, and the answer itself says that the VMs were left out. The tests are `TestFetchesThatBeginInOneTickHaveTheirOwnIDs` and `TestAnAnswerThatLeavesTheVMsOutRemovesNone`. A scripted cut in the simulation never met that tick.

**Cost.** A host may have three pulls open, and three fetches at a replica. A pull has one more field, which a controller of 0.3.0 ignores.

**What is left.** The whole list is still sent, so on such a host any VM's start or stop takes those 9 s, and so does a reset. To send only what changed was not built.
