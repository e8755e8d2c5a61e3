# A floating VM's long answers never reached a masqueraded caller

Found by a model tester of access, with the case `floating-answer-to-masqueraded-lost`.

**How it showed.** Answers of 1,423 to 1,472 bytes were lost, though an outside server's arrived.

**Cause.** The server's MTU is 1,450, so it fragments them. The kernel filter joined a VM's fragments only if that VM was masqueraded, and the caller's gate refuses pieces.

**Fix.** It also joins a datagram for a NAT address, if that fits the network between hosts.

**Cost.** One search for each fragmented datagram that leaves from a floating address.

**Test.** `ErrorsAndLargeDatagramsMakeBothFlights`, in the suite of both filters, now sends the largest datagram both ways.
