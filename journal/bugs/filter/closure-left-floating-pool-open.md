# Closing a network left a floating pool within it open

Found by a model tester of the operator's tools, as `close-leaves-floating-pool-open`.

**How it showed.** `network close` was confirmed, and VMs went on reaching the part that a floating pool covered, even if exactly that pool was closed.

**Cause.** A closure took back only the operator's own openings. A pool's was added afresh to every list that hosts were sent.

**Fix.** A pool no longer counts as opened while a later closure covers it. Closures of earlier releases keep their meaning, so the upgrade cuts nothing.

**Cost.** A flag in the closure's record.

**Test.** `TestAClosureCoversTheFloatingPoolsWithinIt`.
