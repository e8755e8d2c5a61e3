# A long datagram never crossed a narrow path between floating addresses

Found by a test of [the proof of a floating source](forged-floating-source.md), which had caused it. No release had it.

**How it showed.** UDP of 1,420 bytes never arrived over a path with an MTU of 1,310 or less. The VM's kernel held its own estimate at 1,280, for a reason that we did not trace.

**Cause.** A sender that allows fragments leaves the cutting to routers. A wrapper forbids that, since only its first fragment would have the proof.

**Fix.** The gate remembers for ten minutes the MTU that an error tells for a pair of addresses. It cuts a longer packet up, if its sender allows, and wraps each fragment. Cutting every such packet to 576 bytes would need no memory, but would triple the packets on every wide path.

**Cost.** It takes 1 MiB on each host, and one more lookup for each wrapped packet.

**Test.** `TestTheGateCutsUpWhatItsWrapperKeepsRoutersFromCutting`.

**Left.** The datagram that draws the error is lost. So are all long ones if no error comes back, or if the path's MTU is under 576.

| rejected for that, on paper | why |
| --- | --- |
| Always cut to 576 bytes | Tunnels such as WireGuard allow fragments in all their packets. On every sound path they would then depend on reassembly, whose 16-bit identifiers wrap at high rates. |
| Let routers cut the wrapper, and pass later fragments with no proof | A stranger who guesses an identifier could put its bytes into a datagram that has one. |
| Put the proof in an IP option, which routers copy to each fragment | Many networks drop packets with options. |
| Have the receiver's Linux join the wrapper | Linux cuts a forwarded packet up again as it came, so the gate would still get fragments. |
| Have the gate join the wrapper | It would work, but needs a second reassembly in both filters, whose memory any stranger could fill. That is too much for a path whose MTU is set wrongly. |
