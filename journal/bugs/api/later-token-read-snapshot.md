# A token that was made after a move read another group's snapshot

The trials of [an earlier fix](reset-gave-forbidden-snapshot.md) found it (`later-token-reads-snapshot`). A clone's disk was discarded by a move while its group had no token. The group's next token exported the clone, which held the snapshot's data again.

The move asked only about the tokens that existed at that instant. It now asks whether a token that is limited to just the clone's groups could use the snapshot.

The cost is that such a clone waits for its owner to choose a disk even in a tenant that has no limited tokens.
The test is `TestAMoveThatDiscardsAClonesDiskGivesNoTokenItsSnapshotBack`.
