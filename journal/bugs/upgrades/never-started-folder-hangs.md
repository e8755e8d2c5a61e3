# A folder that had never run could not be upgraded

Found by a test of 0.6.0's upgrade, on the real programs.

**How it showed.** After `init` by the old release and a first start by the new, every request got 503 for good.

**Cause.** Reads waited for the upgrade's command, which is refused until Genesis, and Genesis waited for a read.

**Fix.** A state is outdated only once it has an epoch. Genesis sets the revision. It costs nothing.

**Test.** `TestAFolderThatNeverRanStarts`, with both bridges.
