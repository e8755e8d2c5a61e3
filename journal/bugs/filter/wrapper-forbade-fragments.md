# A long datagram never crossed a narrow path between floating addresses

Found by a test of [the proof of a floating source](forged-floating-source.md), which had caused it. No release had it.

**How it showed.** UDP of 1,420 bytes never arrived over a path with an MTU of 1,310 or less. The VM's kernel held its own estimate at 1,280, for a reason that we did not trace.

**Cause.** A sender that allows fragments leaves the cutting to routers. A wrapper forbids that, since only its first fragment would have the proof.

**Fix.** The gate remembers for ten minutes the MTU that an error tells for a pair of addresses. It cuts a longer packet up, if its sender allows, and wraps each fragment. Cutting every such packet to 576 bytes would need no memory, but would triple the packets on every wide path.

**Cost.** It takes 1 MiB on each host, and one more lookup for each wrapped packet.

**Test.** `TestTheGateCutsUpWhatItsWrapperKeepsRoutersFromCutting`.

**Left.** The datagram that draws the error is lost. So are all long ones if no error comes back, or if the path's MTU is under 576.
