# Thinning on a full disk lost whole files

A fault of [the fix for a flood on a full disk](bug-history-erased.md), never released. Found by a model tester of the operator's tools.

**How it showed.** The program that had filled the disk went on writing. Eight files of history went whole, and a quiet tenant lost 81 of its 183 changes.

**Cause.** To thin a file with no room for a copy, the store removed it and wrote a new one. The other program took the freed blocks first.

**Fix.** It writes over the file's own blocks, and only then cuts off the rest.

**Test.** `TestThinningLosesNothingToAProgramThatKeepsTheDiskFull`.

**Cost.** On a full disk, small thinned files are not joined. A file system that never writes in place, such as btrfs, can still lose the file.
