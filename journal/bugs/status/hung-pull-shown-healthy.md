# `status` is healthy while a pull hangs

*Superseded by [One way to pull](../../decisions/pulls.md).*

Found by a model tester of the fix of [bug 64](../../bug-numbers.md).

**How it showed.** Full-sized TCP packets to a host were dropped. Its new VM stayed `starting`, and `status` said healthy.

**Cause.** A pull has no deadline while its replica answers pings, and there was no other way to get the VMs.

**Fix.** An update or a list of VMs that TCP has not brought within a second is also [fetched](../guests/relayed-host-ignores-vm-changes.md), in parts that fit a small packet. The first answer counts.
So the host starts and stops its VMs. A tenant's load that hangs was already shown, after a lease.

**Test.** `TestAHostWhosePullsHangFollowsItsVMs`.

**Cost.** Each change of such a host's VMs is up to 3 s late. Controllers that are slow to serve pulls get fetches too, within the same bounds.

**Not taken.** Calling a host cut off once a pull has taken 5 s. Busy controllers would then close the whole fleet to new VMs.
