# A file that was copied over a running guest's disk went unnoticed

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

Found by a model review of what 0.4.0 had weakened. [Release 0.3.1 mostly saw it](guest-ran-on-unlinked-disk.md).

**How it showed.** A copy from the same boot was written back with `cp`. The guest ran on, and later booted, on a mix of the copy and its own writes.

**Cause.** The file keeps its inode, and the copy has the same generation.

**Fix.** At each poll the agent raises a count in an extension of the file's header. A count that has gone back shows the copy: the guest is ended, and the file gets generation zero. The last count is also kept beside the store, for the next agent. At first it was in the guest's folder, where a copy of that folder took it back too.
QEMU may write back the header that it read at its start. The count is zero there, and zero is never taken for a copy.

**Rejected.** The inotify watch of 0.3.1, which took QEMU's own writes for a copy on NFS. The immutable and append-only flags, which would also refuse QEMU's writes or discards.

**Cost.** Two small writes to the page cache for each guest, twice a second. Neither is synced.

**What is left.** The data is lost by then; only the silence is mended. The count stands still while no agent runs, so a copy passes if it is both taken and written back in that time.

**Tests.** `TestACopyThatIsWrittenOverARunningGuestsFileNeverBoots`, `TestAHeaderThatQEMUWritesBackIsNoCopy` and `TestNoCopyOfARunningGuestsDiskPassesForIt`.
