# A new address on the uplink reset connections

A regression from [masquerading in the gate](bug-next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** The uplink got a second address, on the gateway's network. Open flows moved to it.

**Cause.** The rules chose the address anew for each packet.

**Fix.** The gate chooses when it maps a flow, and passes that on with each frame. The rules keep it if the device that the packet leaves by has it.

**Test.** `TestAFlowKeepsItsAddress`.

**Cost.** One more rule for each of the host's addresses.

**Left.** The choice is still made for each packet if the uplink has no address of its own, or none among the host's first 32, or if a firewall's mark picks the uplink.
