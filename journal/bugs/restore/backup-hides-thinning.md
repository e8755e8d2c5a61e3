# A backup does not name what was thinned

Found by a model tester of the fixes of the history, by reading.

**How it showed.** `backup` named no gap in a history from which some tenants' entries had been taken for room. After a restore, `audit` did name it.

**Cause.** The check of a backup looked only for versions that no segment covers.

**Fix.** It finds gaps as a query over all tenants does, and says which concern only some.

**Test.** `TestABackupNamesWhatWasThinned`.

**Cost.** None.
