# A pool could hold a host's 65th address

Found by a test of the rule that pools avoid hosts' further addresses.

**How it showed.** A host had 64 private addresses, and a higher one in a closed network. A floating pool with that one was accepted, a tenant took it, and 4 to 9 packets reached the host.

**Cause.** A host reports its lowest 64 such addresses, and `pool add` took a full report for a whole one.

**Fix.** A pool above the end of a full report is refused.

**Cost.** While any host has that many addresses, no such pool can be added.

**Test.** `TestNoPoolLiesBeyondAHostsFullReport`.
