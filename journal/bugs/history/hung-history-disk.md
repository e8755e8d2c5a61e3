# A hung history disk stops the log's applier

[Bug 46](../../bug-numbers.md), in part, and the lead that a lone controller on a full disk lost history. Found by a model tester of the store.

**How it showed.** With the leader's history disk frozen, nothing was confirmed once 262,144 records waited.

**Cause.** A full queue made the applier write, and so did loading a snapshot. A write that failed was given up at once, and the next snapshot let the log drop its commands.

**Fix.** The applier only queues. What cannot be written is kept and tried again, and no snapshot is saved meanwhile, so a restart makes those records anew. Past 256 MiB they are given up, as a named gap that the others fill. Metrics, `status` and `backup` do not wait for that disk, and `status` names it.

**Tests.** `TestTheApplierNeverWaitsForTheDisk`, `TestWhatCannotBeWrittenIsKeptUntilItCan`. `TestAFailingDiskLeavesAGap` now expects the batch that met the failure to be kept.

**Cost.** Memory while the disk is bad. A lone controller whose disk stays bad past that limit still loses those entries.
