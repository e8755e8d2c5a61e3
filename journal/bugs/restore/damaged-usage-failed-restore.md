# One damaged file of usage failed a whole restore

Found by a model's reading, and shown only by its test.

**Cause.** The import stopped at the first file that failed its checksums.

**Fix.** That file is logged and left out, as damaged history is. A disk that is full or fails still ends the restore, since it can then be run again and lose nothing.

**Test.** `TestADamagedSheetOfABackupCostsOnlyItself`.
