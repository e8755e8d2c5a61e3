# A reset with a move made a clone's disk of the wrong snapshot

Found by a test of compound changes, on the real programs.

**How it showed.** A clone that had been restored from another snapshot was moved without its disk and reset, in one change. It booted with the data that was to be erased. If that snapshot had been deleted, each controller that its host asked for orders panicked.

**Cause.** `originFor` guessed the blank disk's origin from the VM's first and last record, and took a new host to mean that an unmade disk had been placed anew.

**Fix.** A create, a reset and a move of an unmade disk each record the origin in the draft, and storing copies it. `originFor` is gone. A reset after a discard now checks its origin as any other does, so the change is refused whole if that is deleted.

**Test.** `TestDiscardResetAndStartGiveACloneItsOrigin` and `TestNoDiskIsDiscardedForAResetThatCannotBeMade` in `state`.

**Cost.** None.
