# A piece of one tenant's answer went to another

A regression from [masquerading in the gate](bug-next-owner-inherited-nat.md), never released. Found by a model tester of the packet path.

**How it showed.** A server streamed large datagrams to two tenants' masqueraded VMs. Within seconds one VM got a fragment of the other's, if they used two uplinks, or the server had a connected socket for each.

**Cause.** Later pieces followed the newest first piece with their sender, protocol and identifier. But a sender numbers its datagrams apart for each destination, and Linux for each connected socket.

**Fix.**
- The rules' key has the destination, and each of the host's addresses has its own alias, so that the gate's has it too.
- The gate counts a datagram's bytes, and forgets it once it is whole. If a first piece comes while another VM's datagram is not, the rest of both go to nobody.
- Once a piece is left for the host's own queue, all with its key follow it, so none of the host's goes to a VM.

**Tests.** `TestPiecesForTwoOfTheHostsAddressesKeepToTheirVMs`, `TestPiecesThatMayBeAnothersGoToNoVM` and `TestAnIdentifierIsFreeOnceItsDatagramIsWholeOrItsContestIsOver`.

**Cost.** The agent routes 169.254.2.0/24 in place of one address. An answer passes a rule for each earlier address of the host's, and each piece takes a lock. Two datagrams that meet are both lost, as is one that takes the identifier of another VM's that lost a piece in the last 2 s.

**Left.** If a datagram's first piece is lost or late while another VM's with the same addresses and identifier is under way, its later pieces go to that VM: `TestKnownAPieceThatLacksItsFirstFollowsAnotherVMsDatagram`.
Nothing in such a piece says whose it is. To put datagrams together in the host, as 0.3.0 did, mixes them too when the sizes fit, and was [bug 44](bug-fragments-darkened-host.md).
