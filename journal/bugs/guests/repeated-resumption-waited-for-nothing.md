# A repeated `tenant resume` succeeded while the VMs were off

Found by a model tester's record of requests under faults.

**How it showed.** The first failed, since a host was down. The second succeeded at once.

**Cause.** It asked only for the VMs that were still marked as suspended, and the first had cleared that.

**Fix.** It waits for every VM that is wanted on and does not run.

**Test.** `TestARepeatedResumptionWaitsToo` in `state`.
