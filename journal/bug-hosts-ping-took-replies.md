# The host's pings took a VM's replies

A regression from [masquerading in the gate](bug-next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** After the host had pinged a peer with 1,000 identifiers, about 15 of a VM's 1,000 pings to it got no reply.

**Cause.** The rules keep the host's identifiers for it, and the gate cannot see which those are.

**Fix.** The host's tracking moves its own echoes out of the VMs' range, and restores the identifier in the reply.

**Test.** `TestTheHostsEchoesTakeNoIdentifierOfAVMs`.

**Cost.** The host needs `NFT_NAT`.

**Left.** Echoes that the host does not track, or masquerades for another, still keep their identifiers from VMs.
