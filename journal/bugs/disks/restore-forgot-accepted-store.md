# A restore brought a replaced store back, and an old disk booted

A host's store went missing. The operator accepted a new one, and a VM ran there on a new disk. After the restore of an earlier backup, `status` asked for the first store. Once that was mounted, the VM booted from its old disk with no word from anyone. This was seen with a real guest.

It had three causes, and each alone could boot an old disk.

- The host's note of its highest generation counted only for the store with the same id, though an accepted store is put ahead of any other. It now counts for every store, so the host refuses the first one until that is accepted.
- The log took a later disk for gone if its host had reported without it. That proves nothing once the host has changed stores. The log now has the version of each host's last acceptance, and a note from before then holds the older disk until `disk accept`. The price is that the deletion of a later disk on such a host must be followed by `disk accept` too.
- A disk that was behind its host's note was reported with generation zero, which exposed it only if the log had a higher one. A backup from before the disk was made has zero too. The host now says outright that the disk is old.

The tests of stores had only restored the log between copies of one store, and the simulation changes stores and restores backups in different runs.

**Tests.** `TestAStoreThatAnotherHasReplacedIsRefusedWhateverTheLogHasForgotten`, `TestNoOldDiskBootsBecauseTheLaterOnesStoreWasReplaced` and `TestAnOldCopyStaysOffIfOnlyItsHostKnowsBetter`.
