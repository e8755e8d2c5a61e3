# A VM that sent first got its host's tunnel

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

What was left of [bug 19](vm-shadowed-host-port.md). Found by a model tester of masquerading. Fixed for what the agent can see.

**How it showed.** A host was set up to receive GRE or ESP from a peer, and neither had sent yet. A VM sent the peer one packet, and got all that followed. Its own packets passed for the host's.

**Cause.** The rules learned of the host's tunnels only from their packets.

**Fix.** The agent reads the host's raw sockets, tunnel devices and IPsec associations, before it writes the rules and then every 0.8 s. Each claims a protocol, for its peer or for all.
What is claimed is never steered to a VM, and a masqueraded VM's packets of it are dropped.

**Tests.** `TestNoVMGetsATunnelThatItsHostWaitsFor` and `TestAClaimEndsWithItsSocket`. The devices' cases need a kernel that has them, as Debian's does.

**Cost.** Those three reads, and two lookups in each table for a packet with no ports. A host with an unconnected raw socket, or a device that is up for any peer, takes that protocol from all its masqueraded VMs.
`vm drops` does not count those packets.

**Left.** The time until the agent next reads: `TestKnownAVMThatSendsFirstGetsTheStartOfItsHostsNewTunnel`. And receivers of other kinds, until the host sends or receives:
SCTP and L2TP sockets, `erspan`, a device that was moved to another namespace, or a tunnel that the host forwards.
Nothing in the packet can close that: `TestAListedStreamOutlivesEitherTable` sends the same two packets, and the VM must get the second.
Only the host's state differs. No rule and no program on a device can look up a raw socket, and Linux announces none. It does announce devices and associations, but only once they work, so to listen would shorten the time and not end it.

**Rejected.** To refuse such protocols to masqueraded VMs would close it all. The manual of 0.3.0 promises them ESP.
