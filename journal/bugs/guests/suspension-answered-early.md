# Suspending or resuming a tenant could succeed before its VMs had obeyed

Found by a model tester's record of requests under faults.

**How it showed.** With over 500 VMs, of which the first 500 were off, the command returned while a later one still ran.

**Cause.** A command whose own step asked nothing of any VM skipped the check of whether it waits.

**Fix.** That check also runs for a command that has begun a sweep.

**Test.** `TestASweepIsAwaitedEvenIfItsFirstStepAsksNothing` in `state`.
