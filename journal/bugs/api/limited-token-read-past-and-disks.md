# A token that was limited to tasks read the past, and listed disks

Found by a review of the clients, which tried five kinds of limited token on every route.

**How it showed.** `explain --at` answered a token with `--allow policy`, and any token with tasks could list its tenant's disks. The reference denies it both.

**Cause.** The table of routes named `list-disks`, and its test repeated the table. `explain` is one route for the present and the past.

**Fix.** The route is closed, and `explain` checks the token before it turns to the history.

**Test.** `TestATaskOpensItsRoutesAndNoOthers` and `TestATokenLimitedToTasksIsToldNothingOfThePast`.
