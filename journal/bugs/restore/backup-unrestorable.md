# A backup succeeds and cannot be restored

[Bug 31](../../bug-numbers.md). Found by a model tester of the operator's tools.

**How it showed.** One bad bit in a file of history went into `backup` and `salvage`, and `restore` refused the whole file. `salvage` of a replica that had yet to catch up wrote an empty state over a good backup.

**Cause.** History was exported unchecked, and imported all or nothing. Nothing looked at a backup before it replaced a file.

**Fix.** An export checks each segment and leaves a damaged one out. An import passes over one, so such files from 0.3.0 restore too. Both commands load the state before they write, and all three name the gaps. `salvage` also refuses to replace a newer backup of its cluster.

**Tests.** `TestDamagedHistoryCostsABackupOneNamedGap`, `TestAStateThatNeverBeganIsNoBackup`, `TestSalvageKeepsABetterBackup`.

**Cost.** `backup` holds the state in the CLI's memory. One bad entry costs its whole segment, of up to 16 MiB, unless another controller has it.
