# A router's short quote hid the path's MTU between floating addresses

Found by a test of [the proof of a floating source](forged-floating-source.md), which had caused it. No release had it.

**How it showed.** Behind a narrow router whose errors quote only the 28 bytes that RFC 792 asks for, none of 2,000 bytes of TCP arrived in 15 s.

**Cause.** Such an error quotes only the wrapper. The gate could not tell which packet it was about, and dropped it.

**Fix.** A wrapper's IP identifier is now a keyed hash of its flow, and the gate keeps the start of the latest packet under each identifier. It puts that start in the error.
A stranger could guess those 16 bits, so only "fragmentation needed" is passed on in this way. The wrapper cannot carry the start itself: the ports, protocol and sequence number take 72 bits, and the quoted fields have no more than 48 to spare.

**Cost.** It takes 2 MiB on each host, and a copy of 28 bytes for each wrapped packet. Two flows that share an identifier may get each other's error if they have the same addresses, and may lose it otherwise.

**Test.** `AShortQuoteStillTellsThePathsMTU`, in the suite of both filters.
