# Adding a block again after the clocks leapt lifted it early

Found by a model tester of the core, with the case `readd-shortens-block`.

**How it showed.** Most controllers' clocks were two hours slow when a block was added for an hour. They were mended, and the block rightly stayed. It was then added again for 3 s, and was lifted 3 s later.

**Cause.** An addition keeps the later end by the time of day. The new end took the place of the old term, by which the steady clock had held the block.

**Fix.** A block whose end is put off keeps the version of its first term, and the length of its longest. The leader holds it for a term of that length under each setting of the clock since then, but never past the present end by that setting. `--shorten` and a replacement of the set forget both.

**Rejected, on paper.** To keep every term, which a list that is added each minute makes endless. To keep only the first or the last, which loses an hour's term between two short ones.

**Cost.** After a leap, such a block can stay too long, by no more than the leap, nor than its longest term and 1%.

**Tests.** `TestAddingABlockAgainAfterTheClocksLeapDoesNotShortenIt`, `TestALeapLongAgoLengthensNoBlockThatIsAddedAgainAndAgain`.
