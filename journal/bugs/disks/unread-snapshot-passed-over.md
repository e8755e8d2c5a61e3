# A busy bucket made a later recovery pass over the newest snapshot

Found by a test of release 0.6.0, on the real programs.

**How it showed.** A trial restore met a minute of 503s. A later recovery took the snapshot before, though the newest was whole.

**Cause.** `NewestUsable` took a part that could not be read for damage.

**Fix.** Only damage that a host has seen rules a snapshot out.

**Tests.** `TestARecoveryTriesASnapshotThatOnlyCouldNotBeRead`.

**Cost.** If that part stays unreadable, the recovered VM fails until its owner restores an earlier snapshot.
