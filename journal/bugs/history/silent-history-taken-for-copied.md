# A history that could not be asked was taken for copied

Found by a model reading of the fix of [bug 36](../../bug-numbers.md).

**How it showed.** If a controller ran, but its API did not answer the others, `status` was healthy and `controller remove` took it, with history that nobody had copied.

**Cause.** Both ignored the error of the question.

**Fix.** `status` names such a controller, and its removal is refused. One that is down can still be removed, since a dead one must be.

A model tester then found the same on the asking side: a controller with a full disk had given up records, did not yet count them as a gap, and removed the one that had them. It now first writes all that it has applied, or refuses (`TestAStoreThatCannotWriteDoesNotSayThatItLacksNothing`).

**Test.** `TestAControllerThatRunsStaysUntilItHasSaidWhatHistoryItHas`, `TestAHistoryThatCannotBeAskedIsAProblemOnlyOfAControllerThatCouldAnswer`.

**Cost.** Controllers must reach each other's API port for `status` to pass, as they always had to for copies of history.
