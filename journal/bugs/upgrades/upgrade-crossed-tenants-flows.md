# The upgrade gave one tenant's answers to another

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](../nat/next-owner-inherited-nat.md), never released. Found by a model tester of the packet path.

**How it showed.** After an agent's upgrade from 0.3.0, a VM received another tenant's data, in three ways.

| the two had | cause |
| --- | --- |
| questions to one resolver | Linux forgot a flow that the first round had mapped, and gave its port to a new one. |
| connections to one server from one port of two uplinks | A mapping's key has no address of the host's. |
| SCTP with one peer | Tracking reads SCTP's ports, and the gate does not. |

**Fix.** A key is given only to a flow that can have no rival.

- The takeover first reserves the keys of all the VMs' tracked flows. The rules reserve that of each flow which then begins the old way, and drop one whose key is reserved.
  So the reading from which a flow is mapped has all its rivals. The gate maps no new flow without ports until the last round is over.
- A key that two VMs have, or a VM and the host, goes to nobody, and rests. A twin that is closed does not count. A key that is found mapped to another VM goes the same way.
- An old flow's port in the gate's ranges rests, in case the flow gets no mapping.
- So that few are dropped, the old flows' tracking is prolonged, and new ones get random ports.

**Tests.** `TestNoRivalOfAnOldFlowBeginsInTheUpgrade`, `TestTheUpgradeGivesNoVMAFlowThatLooksLikeAnothers`, `TestAssociationsWithOnePeerAreContested`, `TestAClosedTwinCostsNoConnectionInTheUpgrade`,
`TestAnOldFlowThatGetsNoMappingLeavesItsPortAtRest` and `TestAnOldFlowStaysTrackedThroughTheUpgrade`.

**Tried and failed.** Prolonged tracking alone passed the first case. It left a rival free to begin on another uplink between two rounds.

**Cost.** One more reading of the host's table, and a request to the kernel for each short-lived flow. Flows that clash are lost on both sides: 17 of each tenant's 500 connections in the second case.
On Debian's 6.1, emulated, the test of a takeover of 5,000 flows took 12 to 16 s, against 9 to 12.
During the takeover a new flow with no ports waits for the last round, and on a host with several uplinks a flow's first packet can be dropped.

**Left.** That loss: `TestKnownTheUpgradeEndsTwinConnections`. From then on one VM of a host at a time speaks SCTP to a peer: `TestKnownOnlyOneVMOfAHostSpeaksSCTPToAPeer`.

**Rejected, on paper.**
- To keep one twin. The rules would have to know the other by its address for as long as its peer might send, and before every port in the range.
- To give SCTP ports. Its checksum cannot be corrected in part, and a record has no ports for it, so one place would need many mappings.

**Its test timed out in CI.** `TestNoDatagramIsLostInTheUpgrade` allows the takeover 20 s. With 32 of the package's tests on five cores under the race detector, it failed again.
Timed there, the takeover made no error and no retry, and its readings of 5,400 flows took 7.6, 5.5, 5.8 and 3.0 s, with 1.2 s of CPU needed in all. So it converges, and was starved.
The product is unchanged. The test keeps its limit and its load, but runs before the parallel ones, and no longer reads the whole table ten times a second. Beside 20 busy loops on those cores the takeover then took 5.9 s.
