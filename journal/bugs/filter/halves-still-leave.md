# Partial datagrams still left a host

A regression from [masquerading in the gate](../nat/next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** Five threads of a VM sent datagrams of 60,000 bytes, and up to 63 partial ones were left at the server. With the pieces sent backwards, they filled the server's whole queue.

**Cause.** Another CPU overwrote the ring of fragments while a datagram was being sent from it.

**Fix.** A CPU holds all of a datagram's pieces before the first leaves, or sends none. A writer passes over a piece that is held. Nobody waits.

**Test.** `TestNoHalfDatagramLeavesWhileTheRingComesRound`.

**Cost.** Three more atomic operations for each piece.

**Left.** Linux at the receiver gives up on a datagram if 64 other fragments from that address come between two of its own (`ipfrag_max_dist`). That left one in 11,000 there, though all pieces had left. With it off, none was left, so the test turns it off.
