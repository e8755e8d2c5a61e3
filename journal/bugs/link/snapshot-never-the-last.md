# A slow snapshot was never the last

*Superseded by [One way to pull](../../decisions/pulls.md).*

Part of [bugs 78 and 82](../../bug-numbers.md). The simulation found it, and the case was then left out of its seeds.

**How it showed.** A host that took longer over a snapshot than replicas keep changes (30 s) needed another at once, and stayed dark for as long as changes went on.

**Cause.** A host follows no changes until its reset is done, so only the replicas' memory could continue one.

**Fix.** A dark host that has got no further than its last reset asks for the next without snapshots. It then follows the head, and loads its tenants as it would new ones, keeping their changes itself. It takes no lease from a replica until it has them all.

**Test.** `TestASnapshotThatOutlastsTheKeptChangesIsFollowedByALease`. Seeds no longer cut a load short.

**Cost.** Such a host loads twice. A pull has a new field, which a replica of 0.3.0 ignores.

**Considered, and not built.** To keep changes for a host that has pulled: every replica would have to know of it, and a hung host would hold their memory. To make every reset so: a leased host would deny its tenants meanwhile.
