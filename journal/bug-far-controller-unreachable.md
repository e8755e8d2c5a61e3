# A far controller "cannot be reached"

Still open. Found by a model tester of the fix of bug 64.

**How it showed.** A sound controller 180 ms away was named as unreachable, so `status --wait` failed.

**Cause.** The roll call needs three round trips within 500 ms.

**Fix.** None yet.

**Test.** `known-issues/operator/far-controller-unreachable.py`, which is expected to fail.
