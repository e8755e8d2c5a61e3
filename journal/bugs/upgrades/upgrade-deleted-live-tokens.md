# The upgrade from 0.4.0 deleted tokens that had not expired

Found by a model tester of [the fix for a clock that is set back](../api/clock-set-back-revived-token.md), which caused it. No release had it.

**How it showed.** A token of 40 s was gone after 6, on a controller whose machine had rebooted more than 40 s before.

**Cause.** A token of 0.4.0 has no version of its making. Zero was taken for one, so its life counted from the oldest setting of the clock.

**Fix.** Such a token counts from the last setting that showed the time of its making, or else from the latest. It costs nothing.

**What was rejected.** Always to count from the latest setting would let a clock that is set back revive such a token.

**Test.** `TestAnUndatedTokenLivesFromItsMakingAndNotFromAnEarlierReboot` in `clock`.
