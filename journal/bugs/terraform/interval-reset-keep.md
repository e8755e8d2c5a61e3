# A new interval set back the number of snapshots kept

Found by a test of the provider of 0.6.0 on the real programs.

**How it showed.** A saved plan changed only `snapshot_every`. Somebody raised `--keep` to 10, the apply set it back to 1, and snapshots were pruned.

**Cause.** The provider sent `snapshot_keep` whenever the interval differed.

**Fix.** An update sends it only if the plan showed it to differ. A create still sends it, so that one which got no answer can be repeated under its key.

**Test.** `TestANewIntervalLeavesTheNumberKept`, and `TestAnApplyDoesAllThatItsPlanShowedAndNoMore`.

**Cost.** None.
