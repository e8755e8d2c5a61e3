# The host's pings took a VM's replies

A regression from [masquerading in the gate](bug-next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** After the host had pinged a peer with 1,000 identifiers, about 15 of a VM's 1,000 pings to it got no reply.

**Cause.** The rules keep the host's identifiers for it, and the gate cannot see which those are.

**Fix.** The host's tracking moves its own echoes out of the VMs' range, and restores the identifier in the reply.

**Test.** `TestTheHostsEchoesTakeNoIdentifierOfAVMs`.

**Cost.** The host needs `NFT_NAT`.

**Left.** Echoes that the host does not track, or masquerades for another, still keep their identifiers from VMs: `TestKnownAHostsUntrackedEchoTakesAVMsReplies`.
One in about 16,000 of a VM's pings meets each such identifier, if both are to one peer. The host gets the replies, and no other tenant does. Nothing was built for it. These were rejected on paper:

- To move the host's identifier by a fixed rule. It would then meet the host's other pings just as often.
- To move the VM's. The gate cannot read the rules' sets, and a copy by the agent would come after most pings have ended.
- To draw a new one after a lost reply. A peer that answers slowly would then never be heard.
