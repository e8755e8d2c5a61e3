# A full disk is reported as a corrupt log

[Bug 35](../../bug-numbers.md). Found by a model tester of the store.

**How it showed.** A controller stopped on a full disk. At its restart it called its log corrupt, and advised moving the data aside.

**Cause.** The last write was torn. The library's repair first copies the whole segment, failed for want of room, and said only "no". Some errors of the system also came without a path, and so were taken for damage.

**Fix.** The torn write is cut off by a truncation, which needs no room. No error of the system, but for a missing file, is called damage, in the log or in a snapshot.

**Test.** `TestAFullDiskIsNotCalledCorrupt`.

**Cost.** No `.broken` copy of a torn segment is kept.
