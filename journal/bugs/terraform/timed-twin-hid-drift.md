# A block's timed twin hid that its permanent line had gone

Found by a model tester of the clients, by reading. The test then showed it.

**How it showed.** A `palisade_blocks` listed one block with an end and without. If the cluster had only the timed one, the plan said "No changes", and the block then ended.

**Cause.** A read kept all the lines of a block if any of them had its end.

**Fix.** It leaves out those that ask for longer. Rules are not affected, since a plan refuses such twins.

**Test.** `TestABlockWithNoEndIsNotMetByItsTimedTwin`.
