# A VM reached ports that no rule allows, through its checksum offload

**Found by** a model tester of the packet path. 0.3.0 has it.

**How it showed.** A VM sent a datagram to an allowed port, and asked for its checksum to be written where a port is. It chose the payload so that the sum was the port it wanted.
It reached any port of a VM that had called it, and of a server outside. With the source port overwritten, a server's echo went to another tenant's VM.

**Cause.** The filter judged a packet that the uplink had yet to finish. The same held for segmentation: a VM could have a datagram cut into fragments that it may not send itself.

**Fix.** A packet from a VM is judged as it is only if nothing is left to do, or if the work is of the usual kind: TCP's or UDP's checksum in its own field, and TCP segments that fit the MTU.
Any other first crosses a veth pair with no offloads, in the switch, and each packet that comes out is judged. One that would make over 256 is dropped as `malformed`, as is one that comes out unfinished.
The check is in the program, so it holds for running guests once their agent is upgraded. The userspace filter has no taps, and sees only bytes.

`__sk_buff` does not show where a checksum is to go, so the program reads `sk_buff` at offsets from the kernel's BTF. The kernel allows that only under a licence like its own, so the program declares the one that the gate's does.
Where the kernel forbids such reads, every packet with an offload crosses the pair.

**Tests.** `TestAnOffloadedChecksumMovesNoPacketPastItsVerdict`, `TestPiecesThatAnOffloadCutsAreJudged`, `TestHonestOffloadsWork` and `TestUsualOffloadsAreLeftToTheCard`. No real card was tried.

**Cost.** In one run on a busy machine, as a share of the plain hosts' rate, small packets went from 111% to 107% on one host and stayed at 93% between two. TCP went from 117% to 110%, and stayed at 95%.
TCP that must cross the pair has 16% and 13%: that is all TCP under `lockdown=confidentiality`. A guest's own tunnels and UDP batches cross it too, and were not measured.

**What failed.** `bpf_skb_change_tail` as a probe of the checksum's place, by reading: it changes the packet when it succeeds, and since a patch of September 2026 it no longer refuses.
A tap with no virtio header would not cover veths or running guests, and would cost all of them TSO.
