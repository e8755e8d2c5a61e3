# A claim that had ended kept a VM from its tunnel

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [the host's claims](vm-sent-first-got-hosts-tunnel.md), never released. Found by a model tester of the packet path.

**How it showed.** A program on the host had a raw ESP socket for 2 s. A VM's tunnel never heard its peer again.

**Cause.** During the claim the peer's packets marked the flow as the host's, and each later one renewed the mark.

**Fix.** A flow that is claimed, and still listed as a VM's, is not marked.

**Test.** `TestAVMsTunnelOutlivesAPassingClaim`.

**Cost.** Two rules. If the host only receives, and its claim lapses within 3 minutes of a VM's last packet to that peer, the VM gets the flow.

**Left.** After a longer claim the flow is the host's until the peer has been silent for 3 minutes: `TestKnownAVMsTunnelStaysTheHostsAfterALongClaim`.
It cannot be told from a tunnel of the host's whose program is restarting. Both have a claim that ends, a peer that goes on sending, and a VM that sends too. Whatever gave the VM the first would give it the host's packets in the second.
