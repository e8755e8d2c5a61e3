# The host's own ICMP errors missed masqueraded flows

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** Where the host's route preferred another source, a server never learnt a VM's MTU. A call to a dead neighbour of the host's timed out, with no "no route to host".

**Cause.** The first error quoted its own source as the flow's address. The second arises after the address is changed, so the host sent it to itself.

**Fix.** The first gets the address that a flow to that peer would. For the second, the gate marks a packet whose next hop is unknown, the rules remember its flow for 10 s, and send errors about it to the gate.

**Test.** `TestTheHostsErrorsFindAMasqueradedFlow`.

**Cost.** One more set, and a chain that all the host's own packets enter.

**Left.** The first error quotes the wrong address for a flow that has [kept an older one](new-address-reset-connections.md).
