# A salvage gave zeros for sound blocks

Found by a test of `disk export --salvage` on the real programs, with a guest's disk on Btrfs. No release had it.

**How it showed.** Four damaged blocks of 4 KiB cost the guest ten. The import that the manual gives as the next step then deleted the only copy of the other six.

**Cause.** The salvage read each block through the kernel's cache. A recent kernel reads ahead into large folios, and refuses all of one if any of its blocks fails. The test's only bad block lay near the file's start, where folios are still small.

**Fix.** A block that the cache refuses is read once more with `O_DIRECT`, and counts as lost only if that fails too. Such a read is safe on Btrfs, since nothing changes its buffer meanwhile. The first attempt changed nothing: Btrfs falls back to the cache for a buffer whose page is not yet present.

**Test.** `TestASalvageExportsAllThatCanBeRead` now has five bad blocks across 8 MiB.

**Cost.** One more read for each block that the cache refuses.
