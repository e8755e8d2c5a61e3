# A tenant could be shed because its snapshot waited behind another's

Found by a model's review of the journal. It was never seen on a cluster.

**Cause.** Large answers are decoded in turn, on half of the agent's cores. A snapshot that came in place of a tenant's changes waited there too, and the host counted the wait as that tenant's slowness.

**Fix.** An answer that the lease awaits takes no turn. A host has at most four such pulls. To stop counting the wait was rejected on paper: the host would then be fenced instead.

**Cost.** Up to four more answers can be decoded at once.

**Test.** `TestAnAnswerThatTheLeaseAwaitsIsDecodedBehindNoOther`.
