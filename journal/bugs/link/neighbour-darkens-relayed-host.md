# One tenant's large change darkens a relayed host

*Superseded by [One way to pull](../../decisions/pulls.md).*

Found by a model tester of the core, after 0.3.0.

**How it showed.** A host reached only witnesses. One tenant added 2,000 rules in one change, and the host was dark for all its tenants until the cut ended.

**Cause.** What went through a witness was limited to one datagram's update. More had to be pulled, which that host could not do.

**Fix.** It [fetches](../guests/relayed-host-ignores-vm-changes.md) the update through a witness.

**Test.** `TestAPartitionedHostTakesAChangeThatFitsNoDatagram`.

**Cost.** A fetch moves 32 KiB in a round trip through the witness. A host that needs over 4 s for one is fenced, as any slow host is, and joins again once it has all.
