# A piece of one tenant's answer went to another

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of the packet path.

**How it showed.** A server streamed large datagrams to two tenants' masqueraded VMs. Within seconds one VM got a fragment of the other's, if they used two uplinks, or the server had a connected socket for each.

**Cause.** Later pieces followed the newest first piece with their sender, protocol and identifier. But a sender numbers its datagrams apart for each destination, and Linux for each connected socket.

**Fix.**
- The rules' key has the destination, and each of the host's addresses has its own alias, so that the gate's has it too.
- The gate counts a datagram's bytes, and forgets it once it is whole. If a first piece comes while another VM's datagram is not, the rest of both go to nobody.
- Once a piece is left for the host's own queue, all with its key follow it, so none of the host's goes to a VM.

**Tests.** `TestPiecesForTwoOfTheHostsAddressesKeepToTheirVMs`, `TestPiecesThatMayBeAnothersGoToNoVM` and `TestAnIdentifierIsFreeOnceItsDatagramIsWholeOrItsContestIsOver`.

**Cost.** The agent routes 169.254.2.0/24 in place of one address. An answer passes a rule for each earlier address of the host's, and each piece takes a lock. Two datagrams that meet are both lost, as is one that takes the identifier of another VM's that lost a piece in the last 2 s.

## A piece that lacked its first

**How it showed.** A datagram's first piece was lost or late while another VM's with the same addresses and identifier was under way. Its later pieces went to that VM.
On the real programs five of six orders showed it, and none did with 0.3.0.

**Cause.** Nothing in such a piece says whose it is. Linux's queue mixes them too, but its tracking then finds the checksum wrong, and translates nothing. The gate made no such test.

**Fix.** An answer's pieces wait in the ring of the VM that the note names. They go on only once the datagram is whole and its TCP, UDP or ICMP checksum holds, and are otherwise counted as bad fragments.
A piece that is sent to the VM's own address cannot complete them. UDP with no checksum is left to the host's queue, which gives up on a datagram after 64 other pieces from its sender.
Only one VM of a host speaks any other protocol to a peer. The same six orders now give what 0.3.0 gives.

**Tests.** `TestAPieceThatLacksItsFirstReachesNoOtherVM`, `TestAnAnswerWithNoChecksumIsPutTogetherByTheHost` and `TestAnswersInPiecesOfAnySizeAndProtocolArrive`.

**Cost.** The program reads each byte of a fragmented answer once more. Fragmented UDP with no checksum is lost while the host's queue is full, as in 0.3.0.

**Rejected.** To have the host put every answer together. With no tracking nothing tests the checksum: the test's case "the host's queue" goes that way, and was mixed.
And one tenant's lossy stream would fill the queue for all, which was [bug 44](../filter/fragments-darkened-host.md).

**Left.** What 0.3.0 mixed too: UDP with no checksum whose pieces fit, as `TestKnownAnswersWithNoChecksumCanBeMixed` shows, and the one mixture in 65,536 whose checksum holds.
Those packets are, byte for byte, a sound answer to the VM that gets them. So only to refuse every such answer would help, and IPsec over UDP and VXLAN send no checksum.
