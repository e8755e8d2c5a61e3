# After a restore, `status` says that hosts which hold leases have not joined

A fault of the fix of [bug 24](../../bug-numbers.md), found by a model tester of that fix.

**How it showed.** Most witnesses had moved since the backup, so the hold rightly stayed. `status` said to check their power, and named no remedy.

**Cause.** One mark served for a host that has not joined, and for one whose old seat is unaccounted for.

**Fix.** `status` tells the two apart, and gives the remedy.

**Test.** `TestAWitnessThatIsAwaitedAtItsOldAddressIsNotCalledAbsent`.

**Cost.** None.
