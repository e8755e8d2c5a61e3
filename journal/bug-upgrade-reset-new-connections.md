# Connections that opened during the upgrade were reset

A regression from [masquerading in the gate](bug-next-owner-inherited-nat.md), never released. Found by a model tester of the packet path.

**How it showed.** Of 1,020 connections that a VM opened while its agent was upgraded, 15 were reset, if it had called that server often before. So were some of a VM whose room was full of closed connections.

**Cause.** A connection on a closed one's ports has that one's record, so the gate did not see it open, and sent it the old way after the last round that could map it in time.
In the second case the connection's place still had the mapping of an earlier flow, and the takeover leaves a mapped place alone.

**Fix.** Any SYN counts as opening. A flow that takes a place, and goes the old way, vacates the place first.

**Tests.** `TestAConnectionOnAClosedOnesPortsOutlivesTheUpgrade` and `TestABusyVMsNewConnectionsOutliveTheUpgrade`.

**Cost.** None after the takeover.

**Found again,** by the next model tester, while the host still tracked the closed connections: about 45 of 2,100 calls. A round read a closed one, a new one took its record, and the round mapped that to the old port.
Closed connections are no longer mapped: `TestNoConnectionGetsAClosedOnesPortInTheUpgrade`. One that closes and has its ports used again within a single round could still be hit.
