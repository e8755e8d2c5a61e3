# After a restore, the operator was told to import a stale disk

Found by a model tester of disks, before the release.

**How it showed.** A VM had run on two imported disks since the backup. Its problem named one to import, and that was often the abandoned one.

**Cause.** The log named the first by id, and ids are random.

**Fix.** If there are several, the problem gives their number, and asks the operator to find the latest. Nothing that the log or the stores record orders them.

**Cost.** The hosts' protocol has one more field.

**Test.** `TestARestoreNamesNoneOfSeveralLaterDisksAsTheLatest`.
