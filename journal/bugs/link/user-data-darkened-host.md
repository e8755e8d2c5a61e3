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

## Each start or stop still took 9 s

**Cause.** The list that followed any of them repeated every VM's keys and user data.

**Fix.** Those never change, so a replica leaves them out for each VM that was placed no later than the list which the host names. The agent takes them from that list, and asks again if it has none.

With 100 VMs of 32,000 bytes, on a kernel host with round trips of 80 ms through its witnesses, a stop, a start and a reboot took 0.6 to 0.7 s in place of 8.7 to 8.9.

**Tests.** `TestARebootBringsAPartitionedHostNoUserDataAgain`, `TestAVMThatComesBackToAHostHasItsUserData`, `TestAnAnswerThatLeavesOutTextWhichTheHostLacksIsNotUsed`.
In one trial of 2,500 seeds every VM had user data of its own, and every list that an agent handed on had the right text.

**Cost.** A pull and its answer each have one more field. With 0.3.0 at either end, all is sent as before.

**What is left.** An agent keeps the text only in memory, so its first list is whole. So is the one after a restore, or after its filter has lost its tables.
