# Partial datagrams still leave a host

Still open, and new with the move of masquerading into the filter's programs. Found by a model tester of that change.

**How it showed.** Five threads of a VM sent datagrams of 60,000 bytes. Up to 63 partial ones were left at the server, too few to hurt a neighbour.

**Cause.** By reading, another CPU overwrites the ring of fragments while it is being sent.

**Fix.** None yet.

**Test.** `known-issues/packets/halves-still-leave.py`, which is expected to fail.
