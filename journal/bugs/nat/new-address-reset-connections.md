# A new address on the uplink reset connections

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** The uplink got a second address, on the gateway's network. Open flows moved to it.

**Cause.** The rules chose the address anew for each packet.

**Fix.** The gate chooses when it maps a flow, and passes that on with each frame. The rules keep it if the device that the packet leaves by has it.

**Test.** `TestAFlowKeepsItsAddress`.

**Cost.** One more rule for each of the host's addresses.

**Left.** The choice is still made for each packet if a firewall's mark picks the uplink, or the uplink has no address among the host's first 32. A flow then moves when its uplink gains an address on the next hop's network:
`TestKnownAFlowsAddressChangesIfAMarkPicksItsUplink` and `TestKnownAFlowsAddressChangesOnAHostWithTooManyAddresses`.

**Rejected, on paper.** The gate runs before the firewall, so it cannot know the mark. The rules could remember each flow's address, but that is [the table that one VM could fill](vm-filled-hosts-nat.md).
A longer list only moves the limit, and each new flow searches for a socket at every address in it.
