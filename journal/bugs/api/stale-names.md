# A lagging replica resolved names, and listed leases, in its old state

[Bugs 12 and 68](../../bug-numbers.md). Found by model testers of the store and of the record of requests.

**How it showed.** After `acme` was deleted and made again, a follower that had just started answered for the deleted tenant: 404s, its trail, and a false "enforced". A follower whose cut had just been mended listed a host's lease as it was before the cut, and judged `declare-off` by the same view.

**Cause.** A tenant's name in the path, and a host's name in a placement, were looked up in the replica's own state, and again after a linearizable read only if they were missing. The hosts' leases were taken before that read.

**Fix.** An operator's request resolves names after a linearizable read. A tenant's token needs none, since its tenant's name never changes. Leases are taken after the read. That alone did not pass the case: whether a host answers is not in the log. So a replica that has just started, or has heard no other for a second, first listens until every working host has had time to report (`controller/contact.go`).

**Test.** `TestALaggingReplicaResolvesAReusedName`, `TestLeasesAreTakenAfterTheLinearizableRead` and `TestAReplicaThatWasAwayListensBeforeItTellsOfHosts`.

**Cost.** One more round trip among the controllers for an operator's request that names a tenant, or places a VM; an id in the path costs none. Reads of hosts, and `declare-off`, wait up to 1.4 s after a controller starts or comes back. A follower still learns that a host has gone quiet, or has its first lease, up to 200 ms after the leader.
