# A snapshot kept a record that memory had altered

Found by a model tester of [a lone controller's check of its memory](lone-controller-missed-altered-memory.md), with the case `snapshot-keeps-altered-record`. 0.4.0 never halted at all.

**How it showed.** A bit of a block flipped just before a snapshot. The controller halted, as it should, but salvage and restore then served the wrong block for good.

**Cause.** The snapshot came before the next sample. It took its fingerprints from the altered memory, and replaced the log that had the true record.

**Fix.** Once a snapshot is encoded, and before it is kept, the controller fingerprints its last sampled state again. If that has changed it halts, and the snapshot is dropped.

**Cost.** With fewer than three voters, one more fingerprint for each snapshot.

**Test.** `TestALoneControllerSavesNoAlteredRecord`.
