# One lost fragment marked a VM as at its limit of connections

A regression from [the longer ring](../nat/large-answers-at-once-were-lost.md), never released. Found by a model tester of the packet path.

**How it showed.** The network lost one fragment of 200 answers, and `vm list` showed `at-flow-limit` for a VM with one flow.

**Cause.** A waiting piece that the ring overwrote counted as `flow_limit`, which sets that mark.

**Fix.** It counts as `bad_fragment`, at no cost.

**Test.** `TestPiecesThatTheRingLosesAreCounted`.
