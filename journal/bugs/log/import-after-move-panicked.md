# An import after a move in one change panicked the applier

Found by a model tester's random histories of 0.4.0. The API cannot send such a change.

**Cause.** Until it is stored, the disk that a move stages has the id 2. The import looked that up, and found a stray disk that a host had reported under it.

**Fix.** The import does not look up that id, and so is refused as for any VM that is being moved. It costs nothing, and nothing failed on the way.

**Test.** `TestAnImportAfterAMoveInOneChangeIsRefused`.
