# Thinning on a full disk lost whole files

A fault of [the fix for a flood on a full disk](history-erased.md), never released. Found by a model tester of the operator's tools.

**How it showed.** The program that had filled the disk went on writing. Eight files of history went whole, and a quiet tenant lost 81 of its 183 changes.

**Cause.** To thin a file with no room for a copy, the store removed it and wrote a new one. The other program took the freed blocks first.

**Fix.** A file goes only once its thinned copy is synced and has its name. For a full disk the store holds room in the file `reserve`, and the copy goes into its blocks. If that fails, or there is no reserve, the file stays as it is.
btrfs fills an allocated block in place only once, so the copy often fails there at its second write. That frees the reserve, and the next try has room.

**Tests.** `TestAFileStaysWholeUntilItsThinnedCopyIs` and `TestThinningLosesNothingToAProgramThatKeepsTheDiskFull`. Where `mkfs.btrfs` is installed, also `TestThinningOnBtrfsLosesNothingToAProgramThatKeepsTheDiskFull` and `TestHistoryShrinksOnAFullBtrfs`.

**Cost.** About 18 MiB on each controller, taken only while twice that is free. On a full disk, small thinned files are not joined. If another program takes the room that the reserve gave, which on btrfs it can do before the first copy, history stops shrinking until there is room for one copy.

**Failed.** The first fix wrote over the file's own blocks. That needs new blocks on btrfs, and lost the file there. On any file system, a crash or a write error meanwhile lost it too.
