# A pulse that the store lost condemned a sound disk

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

Found by a model tester of guests, with a failing loop device. No release had it.

**How it showed.** A write-back failed, and the header's page was then evicted. The count fell, so the guest was ended, and its disk was marked as an old copy.

**Cause.** A lower count was taken for proof of a copy, though a write that was never synced can be lost.

**Fix.** Each pulser holds the file open from the start, so the kernel tells it of any failed write-back. A lower count is a copy only if none has failed, and the header can be written back now.

**Cost.** After such a failure, no copy is seen for the rest of that boot.

**Test.** `TestAPulseThatTheStoreHasLostCondemnsNoDisk`.
