# Connections that opened during the upgrade were reset

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](../nat/next-owner-inherited-nat.md), never released. Found by a model tester of the packet path.

**How it showed.** Of 1,020 connections that a VM opened while its agent was upgraded, 15 were reset, if it had called that server often before. So were some of a VM whose room was full of closed connections.

**Cause.** A connection on a closed one's ports has that one's record, so the gate did not see it open, and sent it the old way after the last round that could map it in time.
In the second case the connection's place still had the mapping of an earlier flow, and the takeover leaves a mapped place alone.

**Fix.** Any SYN counts as opening. A flow that takes a place, and goes the old way, vacates the place first.

**Tests.** `TestAConnectionOnAClosedOnesPortsOutlivesTheUpgrade` and `TestABusyVMsNewConnectionsOutliveTheUpgrade`.

**Cost.** None after the takeover.

**Found again,** by the next model tester, while the host still tracked the closed connections: about 45 of 2,100 calls. A round read a closed one, a new one took its record, and the round mapped that to the old port.
Closed connections are no longer mapped: `TestNoConnectionGetsAClosedOnesPortInTheUpgrade`.

**And once more,** by reading, and then in three of eight upgrades of the real programs: a connection that was open at the first round's reading closed, and had its ports used again before that round mapped it. In later rounds the gate maps the new one itself.
So the first round now leaves TCP to the second, unless its port is one that the gate gives out: `TestAConnectionThatReopensInTheFirstRoundOutlivesTheUpgrade`. Linux guests call from other ports.

**Left.** Those from 16384 to 32767 and from 61440 up: `TestKnownTheUpgradeResetsAConnectionThatReopensOnAPortInTheGatesRange`. If they waited too, only a rest of 3 minutes would keep their ports from other tenants,
and a slow takeover would give away a stream to save a reset. By reading, the agent can also overwrite a place that the gate maps between two of the agent's system calls.

**Still open from other ports.** A model tester saw one reset in 10 of 39 upgrades, with two VMs that each made 150 connections a second from ports 40000 to 40999. Each had opened 0.7 to 2.2 s after the agent's start, which fits the first two rounds. It has not been traced, and no fix has been tried.
