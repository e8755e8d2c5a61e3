# Stray packets kept a new table learning for good

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [copying the sets beside the agent's work](copy-of-sets-held-up-agent.md), never released. Found by a model tester of the packet path.

**How it showed.** An outsider sent the host 66,000 flows with no ports, and then 2,000 a second. A flush and a restart 15 s apart, in either order, reset all connections from before the upgrade and lost a VM's pings.

**Cause.** The older table's `received` was full, and the newer noted stray flows of its own. So the copy never fitted, and the newer never began to steer.

**Fix.** If a copy does not fit, the newer's `received` is emptied, and until that table has learnt it only refreshes the flows that were copied to it. Meanwhile it still steers nothing that could be the host's.

**Test.** `TestATableLearnsThoughStrayPacketsHaveFilledTheOther`.

**Cost.** Such a table learns a second or two later. A flow that first comes to the host in the last moments of that copy is noted there only with its next packet.

**Rejected, on paper.** To steer without what did not fit: a VM could get a flow of the host's. To put the rest in `hosts`: that could shorten the life of the host's own flows.

**Still open,** with no test, and no fix tried. Another model tester kept the set full for over 3 minutes, with up to 3,000 new flows a second, and every copy then failed. A flush and a restart reset all 20 connections from before the upgrade, in 2 of 3 runs.
By reading, the older set gains flows during the copy, while the newer one's expired copies still take room.
