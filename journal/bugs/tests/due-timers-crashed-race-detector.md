# Timers that were due from the start crashed the race detector

CI found it: the tests of `usage` ended once with a segmentation fault in the runtime, under `pause.For` with a time of zero.

**Cause.** In Go 1.26, a goroutine that selects on a timer which is already due runs that timer itself. In a `synctest` bubble it does so on the bubble's one context of the race detector, with no lock. Several keepers start at once in those tests, and each began with such a pause. The product has neither a bubble nor the race detector.

**Fix.** A pause of no time makes no timer.

**What is left.** Any other timer that is due from the start could do the same, if two goroutines of one bubble reach theirs together. None has been seen to.

**Test.** `TestManyPausesOfNoTimeEndAtOnceInABubble` crashed in three runs of three without the fix.
