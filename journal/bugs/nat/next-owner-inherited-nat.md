# An address's next owner got the old VM's masqueraded flows

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

[Bug 6](../../bug-numbers.md), and the design that also fixes 18, 19, 44, 52, 53 and a part of 45. Found by model testers of the packet path and of leases.

**How it showed.** A server went on sending to the host's address and port. Another tenant's VM got the old VM's address on that host, and received the stream.

**Cause.** Linux's tracking masqueraded, and its entries name an address, not a VM. Only a sweep kept them from the next owner. It was skipped if the route was gone, or the old port was still there.

**Fix.** The host tracks nothing for VMs any more.

| part | does |
| --- | --- |
| the gate's program, outwards | Gives the flow a port from 16384 to 32767. The mapping belongs to the place of the flow's record, and names the VM. |
| the host's rules | Put in the uplink's address. On the way in they send what is in that range, unless a socket of the host's wants it, to an alias that leads to the gate. They keep no state but for flows with no ports, and for fragments. |
| the gate's program, inwards | Restores the address and the port, and marks the frame with the VM. |
| the switch | Passes a marked frame only to that VM, and only as an answer in a flow that is recorded and allowed. |

So no sweep is needed for safety. A room's mappings are still removed with it, by a program that visits that room's places alone.

An agent that finds the chains of 0.3.0 leaves open flows to them, gives each a mapping to the port that it had, and then removes the chains. Run against the released program under load, that lost no connection, datagram or echo.

**Why not shares of the host's table.** That looked smaller, and by reading could not pass the cases. Zones would fix this bug. But `connlimit` does not count closed connections, masquerade cannot
fall back from a private range of ports to a shared one, tracking refuses some ICMP and forgets flows when a link bounces, and it needs every fragment in the host's one queue.

**Also rejected, on paper.**
- Programs on the uplinks: an operator's `ingress` qdisc leaves no hook for the way out, and Linux 6.1 has no TCX.
- A fixed block of ports for each VM: 300 VMs would have 54 connections each to one server.
- A hash table of mappings: its buckets are allocated at its largest size. A trie takes only what it holds.

**Tried and failed.** Linux 6.1 takes no map key from the scratch area, so keys are copied to the stack. Linux 7.3 lets a rule correct only a transport's own checksum, and not that of
an IP header that an ICMP error quotes. [That is done otherwise](masquerading-leftovers.md).

**Tests.** `TestAnAddressesNextOwnerGetsNoMasqueradedFlow`, `TestFlowsThatRelease030MasqueradedGoOn` and `TestTheUplinkChoosesTheAddress`, also on Debian's 6.1. The mutant `kernel-answer-for-any-vm`.

**Cost.**
- A host's firewall must forward to `palisade0` without asking for `ct state established`.
- The host needs `NFT_SOCKET`, and gives up a range of ports. A VM's source port is never kept.
- A tenant has at most 8,192 connections from one host to one port of one server. A new address of the host's is used up to a second late.
- SCTP, DCCP and UDP-Lite are masqueraded as protocols with no ports. No tracking helper, such as FTP's, sees a VM's flow.
- Two searches of a trie for each packet out, one for each packet in, and 32 or more for a new flow. On a busy machine, against 0.3.0 and with the sender's own time:
  TCP 6.8 to 7.3 Gbit/s against 7.0 to 7.9; a datagram 16 µs against 13; a new flow 28 to 33 µs against 21 to 23, and 46 against 26 once a tenant has its whole share. The tunnel's figures were not taken again.
- Five more pinned maps. The old ones keep their format.
