# A time with a comma stood for the start of its second

Found by a model tester of the trail and of `owner`.

**How it showed.** With `Sun, 1 Mar 2026 15:00:07 +0100`, `--until` and `--at` left out the changes of that second. So `owner` named an address's former VM.

**Cause.** Any comma was taken for the mark of a fraction.

**Fix.** Only a point or a comma between digits is.

**Test.** `TestAnEndTakesInItsWholeSecondUnlessItHasAFraction`.
