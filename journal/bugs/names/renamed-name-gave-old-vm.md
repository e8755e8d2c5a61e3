# A renamed name gave its former VM

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** A host was cut off during a rename, and was sent the whole tenant as it returned. Ten seconds later, with every controller up, `db.internal` gave the retired VM.

**Cause.** A load or a restart put every name in doubt. A doubted name was given anyway if the last question had failed, however long ago, or if the tenant was over its limit.

**Fix.** A doubted name is never given. Loads and restarts cause doubt only if a rename was missed, and the host then asks again by itself. [The decision](../../decisions/names-without-guesses.md) has the options.

**Tests.** `TestANameInUseIsKeptKnownAndNeverGuessed`, `TestNamesOutlastAShedAndALoadThatHidesNoRename` and `TestSavedNamesAreTrustedOnlyIfTheDiskHadCaughtUp`. `TestNamesKeepThePromises` no longer excuses a doubted answer, and its disks lag.

**Cost.** A host that missed a rename, and loses the controllers before it has asked again, gives `SERVFAIL` for that tenant's names.
