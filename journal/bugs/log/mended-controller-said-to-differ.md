# A mended controller was said to differ

Caused by [the comparison of records](differing-replica-never-halted.md), and found by a model tester. No release had it.

**How it showed, and its cause.** For about 5 s after a halted controller got a fresh state, `status` said that it held different records. The others had kept the samples of its earlier run.

**Fix.** They forget those when they hear of its halt.

**Test.** `TestAControllerThatHasHaltedNoLongerDiffers`.
