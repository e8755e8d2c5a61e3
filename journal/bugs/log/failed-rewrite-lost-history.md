# A failed rewrite lost the history's entries

Found by a model's reading of [the fix that caused it](failed-sync-loses-later-log.md), before the release, and reproduced in a test.

**How it showed.** A sync of the history failed, and the write that was to mend it was refused too, as a full btrfs may. The next sync succeeded. After a reboot, 100 of 2,000 entries were left, and the log was free to give up their commands.

**Cause.** `Again` drops a file's pages to learn what the disk lacks. It returned at a failed write, and so forgot the only copy of the rest. The next call found that the cache and the disk agreed.

**Fix.** A `Mender` keeps those pages until it has written them. The history writes nothing else to that file, and confirms no sync, before then.

A process that ends meanwhile loses the pages, but has confirmed none of them: the history makes them again from the log, and the log's own were never acknowledged. The exception is a log that 0.4.0 appended to after a failed sync. Its disk already has the hole, and a reboot or the kernel's own eviction would lose those pages too.

**Rejected.** Reading the disk with `O_DIRECT`, which drops nothing. Not every file system has it.

**Test.** `TestEntriesSurviveARewriteThatIsRefused`.
