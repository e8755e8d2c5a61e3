# After one Ctrl-C, a destroy released another's address

The rest of [bug 62](../../bug-numbers.md). Found by a model tester of that fix.

**How it showed.** The take of a floating address was interrupted. Somebody released the leftover, and another workspace took it. The first workspace's destroy released it.

**Cause.** The provider learnt when it had taken the address from a read, which the interrupt cancelled. With no such time, any holding passed for its own.

**Fix.** The answer to a take has `taken`, and so has its replay. The delete of an unanswered take checks that too.

**Test.** `TestAnInterruptedTakeReleasesNoLaterHolding`.

**Cost.** One field in the answer and its receipt, once the controllers' upgrade is finished.
