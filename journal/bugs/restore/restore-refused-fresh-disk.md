# `restore` refused a freshly formatted disk

Found by a model tester of the operator's tools.

**How it showed.** With only `lost+found` in `data/`, `init` worked, and `restore` said that the folder was not empty.

**Cause.** The folder was checked twice, and the second check did not pass over that name.

**Fix.** The second check asks only whether there is a log.

**Test.** `TestARestoreTakesAFreshlyFormattedDisk`.

**Cost.** None.
