# The host's connections killed VMs' older ones

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](../nat/next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** After the upgrade the host made 8,000 connections to a server. About 50 of a VM's 200 to the same were dead.

**Cause.** Connections from 0.3.0 keep their ports, which Linux also gives to the host's sockets, and a socket won.

**Fix.** The host's tracking moves such a connection of its own to another port, and a listed connection's packets go to the VM whatever sockets the host has. A call that comes to a listener of the host's still wins.

**Test.** `TestTheHostsConnectionStepsAsideForAnOlderOne`.

**Cost.** The host needs `NFT_NAT`, as it did for 0.3.0. A connection that it does not track, or masquerades for another, does not open on such a port.

**Rejected, on paper.** To reserve the ports could leave a busy host none for five days.

**Left.** While the host has a UDP socket on the port of a flow from 0.3.0, that socket gets the flow's answers. Otherwise a VM could go on [shadowing its host](../nat/vm-shadowed-host-port.md).
