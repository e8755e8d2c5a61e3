# The upgrade gave one tenant's answers to another

A regression from [masquerading in the gate](bug-next-owner-inherited-nat.md), never released. Found by a model tester of the packet path.

**How it showed.** After an agent's upgrade from 0.3.0, a VM received another tenant's data, in three ways.

| the two had | cause | now | test |
| --- | --- | --- | --- |
| questions to one resolver | Linux forgot a flow that the first round had mapped, and gave its port to a new one. | Each round prolongs a flow's tracking before it maps it, and maps none that has gone. | `TestNoNewFlowTakesAMappedOnesPortInTheUpgrade` |
| connections to one server from one port of two uplinks | A mapping's key has no address of the host's. | Neither is mapped, and the port rests. A twin that is closed, or not yet open, does not count. | `TestTheUpgradeGivesNoVMAFlowThatLooksLikeAnothers`, `TestAClosedTwinCostsNoConnectionInTheUpgrade` |
| SCTP with one peer | Tracking reads SCTP's ports, and the gate does not. | The same, also if the host is one of the two. | `TestAssociationsWithOnePeerAreContested` |

**Cost.** One more request to the kernel for each short-lived flow of a VM's, once. Flows that clash are lost on both sides.

**Left.** That loss: `TestKnownTheUpgradeEndsTwinConnections`. From then on one VM of a host at a time speaks SCTP to a peer: `TestKnownOnlyOneVMOfAHostSpeaksSCTPToAPeer`.
A clashing flow that begins on another uplink, or in SCTP, during the takeover can have its answers go to the other's VM until the next round. That was seen by reading.

**Rejected, on paper.**
- To keep one twin. The rules would have to know the other by its address for as long as its peer might send, and before every port in the range.
- To give SCTP ports. Its checksum cannot be corrected in part, and a record has no ports for it, so one place would need many mappings.
