# A block that was added again under slow clocks kept only its first term

Found by a model tester of the clocks, with the case `readd-under-slow-clock-lifts-early`.

**How it showed.** A block of 20 s was added again for an hour while the clocks were two hours slow. Once they were mended, it was lifted at its first end.

**Cause.** The new end was the earlier by the time of day, so nothing recorded it.

**Fix.** Such a life is now kept among the block's other terms, which the leader counts on its steady clock.

**Test.** `TestABlockThatIsAddedAgainUnderSlowClocksServesItsNewLife`.
