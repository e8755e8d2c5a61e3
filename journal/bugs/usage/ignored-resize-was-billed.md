# A guest that ignored a resize was billed for its new size

A lead of a model tester of backup and restore.

**How it showed.** In a test. A VM was made larger, ignored its button, and was billed for CPUs that it did not have.

**Cause.** The former size was kept only if it was the larger, since only placement needed it.

**Fix.** It is always kept until that guest has ended, and is the one that is billed. At first a second resize kept the larger of the two former sizes, which a model tester of the fix caught.

**Test.** `TestAGuestIsBilledForItsFormerSizeUntilItRestarts` in `usage`.
