# A history file with a bad sector is never copied again

Found by a model tester of the fixes of the history. 0.3.0 has it too, and the fix of [bug 39](../../bug-numbers.md) missed it.

**How it showed.** Reads of one file gave EIO. That controller's `audit` failed and its backups lacked the file, while two others had it and `status` was healthy.

**Cause.** EIO did not count as damage.

**Fix.** A read of a file that gives EIO does, so the file is set aside and copied again. So is the open file at a start, where it stopped the controller. A failed write or listing sets nothing aside.

**Test.** `TestAnUnreadableFileIsFetchedAgain`.

**Cost.** A disk that fails reads only for a while also has the files that were read meanwhile renamed to `*.damaged`. With no other controller they stay a named gap until a sealed one is given its name back and the controller restarted.
