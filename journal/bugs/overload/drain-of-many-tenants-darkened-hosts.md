# A drain of thousands of tenants got its hosts fenced

Found by a model tester, with the case `drain-of-many-tenants-darkens-target`.

**How it showed.** A host with one VM of each of 7,900 tenants was drained onto one other. That target was dark for 7 s, and a neighbour's revocation there took 3.8 s.

**Cause.** Planning the pulls was quadratic in the tenants that were loading, and ran after each pull of 64. The leader's list of a host's loads was quadratic too.
With those mended, the source was fenced instead: it lagged with every tenant, and each pull had the kernel filter write all their heads again.

**Fix.** Both lists are searched in order, and the filter writes only the heads that change. While over 512 tenants are lacking, one pull at a time asks for 512.
Reading also showed that a request which lists 8,000 loading tenants beside full reports outgrows a datagram, so reports now leave room for that list.

**Result.** The neighbour lost none of 1,004 packets. Its slowest revocation was confirmed in 0.92 s, on four cores for the whole cluster.

**Cost.** A wide pull's request needs several packets. If it goes unanswered, it is cut to 64 tenants.

**Tests.** Those of `internal/host/agent/many_tenants_test.go`.
