# A tenant could leave `status` failing for good

Found by a test of release 0.6.0, on the real programs.

**How it showed.** After `disk reset` during a scheduled snapshot of a stopped VM, `status` failed with no fault of any host.

**Cause.** A reset failed the snapshot, and the wait for the new disk kept the count of failures.

**Fix.** Any change of the disk calls a scheduled snapshot off. Every wait clears the count, but for one behind other snapshots, which can fall between two true failures.

**Tests.** `TestAScheduleThatOnlyWaitsIsNotFailing`.

**Cost.** None.
