# Three kinds of copy from a guest's last boot passed for its disk

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

Found by models that reviewed and tested the first fix for copies of a running guest's disk.

**How it showed.** A copy booted without the later writes if the boot had ended in a power cut, if it was taken and written back with no agent, or if it was from before the boot's first pulse.

**Cause.** Only the agent raised the count in the header, nothing synced it, and a count of zero was excused, in case QEMU had written back the header that it read.

**Fix.** The process that lives beside each QEMU now raises the count too, under a lock that neither waits for. Every 10 s it syncs a count, and then notes that beside the store. No power cut takes the real file behind that note.
Zero is excused only for a header with lazy refcounts, bitmaps or the mark of corruption. In QEMU 7.2's source, no other caller of `qcow2_update_header` runs under a guest, and Palisade makes no such file.

**What failed.** With one count for both, either could raise a copy's to what the other had last written, so each now has its own. A sync under the lock stopped all pulses for as long as it took.

**Rejected.** Knowing the file by its inode after a power cut. That misses a copy in place, and refuses a store that was rightly moved to another file system. Syncing every pulse would cost each guest 20 syncs a second.

**Cost.** Each guest takes ten more small writes a second, and two syncs in 10 s.

**What is left.** A copy from the last 10 s before a power cut, and one that is taken and written back between two pulses. Closing those needs a mark that changes with each of the guest's flushes, which only QEMU could write.

**Tests.** Those in `store/sentry_test.go`, and `TestACopyIsSeenWithNoAgent` with a real guest.
