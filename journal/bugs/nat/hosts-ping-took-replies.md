# The host's pings took a VM's replies

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** After the host had pinged a peer with 1,000 identifiers, about 15 of a VM's 1,000 pings to it got no reply.

**Cause.** The rules keep the host's identifiers for it, and the gate cannot see which those are.

**Fix.** The host's tracking moves its own echoes out of the VMs' range, and restores the identifier in the reply.
Where it cannot, because the host does not track an echo or masquerades it for another, the rules flip one bit of the identifier, and flip it back in replies and errors. An echo that the host only routes keeps no identifier from VMs.

**Tests.** `TestTheHostsEchoesTakeNoIdentifierOfAVMs` and `TestEchoesThatTrackingCannotMoveTakeNoVMsReplies`.

**Cost.** The host needs `NFT_NAT`, and each table has one more hook. If two of the host's pings to one peer differ only in that bit, a reply that comes after the other's next request goes to the other.
A flipped echo's reply is lost if it takes over a minute, or the table that flipped it goes meanwhile.

**Left,** by reading. A ping of the host's to a broadcast or multicast address keeps its identifier, so replies with one in the VMs' range do not reach it.

**Rejected, on paper.**

- To move the VM's. The gate cannot read the rules' sets, and a copy by the agent would come after most pings have ended.
- To draw a new one after a lost reply. A peer that answers slowly would then never be heard.
