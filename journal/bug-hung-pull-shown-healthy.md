# `status` is healthy while a pull hangs

Still open. Found by a model tester of the fix of bug 64.

**How it showed.** Full-sized TCP packets to a host were dropped. Its new VM stayed `starting`, and `status` said healthy.

**Cause.** A host says that it cannot pull only once pulls have ended in failure.

**Fix.** None yet.

**Test.** `known-issues/operator/hung-pull-shown-healthy.py`, which is expected to fail.
