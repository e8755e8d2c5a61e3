# One block in an unusual order became two wide ones

Found by a model tester who checked the fixes made after 0.4.0, with real packets.

**How it showed.** `block add from A ingress tcp/22` blocked SSH from everywhere. `tcp/22 from A to B` also blocked all egress to B.

**Cause.** [The first fix](block-arguments-merged.md) doubted traffic only after a bare address, and never a second address with a link of its own.

**Fix.** Such neighbours count as two blocks only if a quote or a comma parts them, or each has its own direction or its own traffic.

**Cost.** `from A to B` needs quotes or a comma to mean two blocks.

**Test.** `TestArgumentsAreNeitherMergedNorSplitOnAGuess`.
