# A witness that once failed to save never tries again

A hole in the fix of [bug 50](../../bug-numbers.md), found by a model tester of that fix.

**How it showed.** Three witnesses' disks were full for a few seconds while a host joined. In a later outage their agents restarted, and healthy hosts went dark.

**Cause.** A failed write of the roster was only logged. Nothing asked for another until the next join or fence.

**Fix.** What could not be written stays due, and is tried four times a second.

**Test.** `TestASaveThatFailedIsTriedAgain`.

**Cost.** None while the disk works.
