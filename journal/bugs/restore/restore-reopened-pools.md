# A restore opened floating pools and resolvers that had been removed

Found by a model's reading of the review, and listed as `restore-reopens-pools`.

**How it showed, and its cause.** A pool in a private network and a resolver each open something to VMs. A restore suspended only the operator's own openings.

**Fix.** A pool is suspended, listed and resumed as an opened network, so the manual's steps are the same. Hosts' resolvers are forgotten, since each host names its present ones in every request.

**Cost.** A resolver in a closed network is out of reach from a host's rejoin until the first report of it is enforced.

**Test.** `TestARestoreClosesFloatingPoolsAndResolvers`.
