# One lost query moved a host to its fallback resolver for good

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** After the first resolver dropped one tenant's query, its zones vanished for every tenant on the host.

**Cause.** The host kept to the resolver that had last stood in for another.

**Fix.** Resolvers are always tried in order. A silence only shortens the same VM's wait for that resolver. To let the preference expire would still have hidden the zones meanwhile.

**Tests.** `TestAFailedQueryDemotesNoResolver`.

**Cost.** While the first resolver is silent, each query takes 250 ms more, and 2 s more once in 30 s for each VM.
