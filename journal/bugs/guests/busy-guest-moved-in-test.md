# The test's busy guest was moved after all

Found by `TestAGuestThatIsTooBusyToMoveRunsOn`, once, while three processes of QEMU tests shared four crowded cores.

**How it showed.** The move that should have failed succeeded. No promise was broken.

**Cause.** The guest rewrote 1 MB, and the link carries 0.75 MB in the longest last copy. So one pass of 0.3 s in which the throttled guest lacks a core is enough to move it. That is inferred from these figures, and was not traced.

**Fix.** The guest rewrites 4 MB. The test asserts all that it did before.

**Cost.** Each of its twenty last passes takes about a second.
