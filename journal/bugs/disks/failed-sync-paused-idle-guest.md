# A failed write-back paused even an idle guest for good

Found by a model tester of guests, with a failing loop device. No release paused an idle guest. **It is open for a guest that is writing.**

**How it showed.** A store's device failed for some seconds. Once it was mended, a guest that had written nothing meanwhile paused at its next flush, and stayed so.

**Cause.** The pulse kept every guest's file dirty. QEMU fails every flush after one failed sync of a file that is in the page cache.

**Fix.** A sentry raises the count only if the file has changed since its last beat, and anchors only a count that is new. A copy from an idle time lacks no write. One that is being written back could still undo a write, so a file that is seen to have shrunk is marked as old.
In a trial with 12 s of failure, the idle guest then made 26 synced writes, against none without the fix.

**Cost.** A copy of an idle guest's file goes unseen if it is written back without truncation, though the guest may begin to write during that. So does one that is taken within the tick of the file's clock in which both a pulse and the guest's last write fall.

**Tried for a guest that writes.** With `cache.direct`, QEMU retries, and the guest went on in three runs of three. But QEMU then rewrites the header by whole sectors while the sentry writes it through the page cache. By reading, a resize could take the count back, which condemns a sound disk.
It also needs `O_DIRECT` of every store. A count in an extended attribute would avoid that race, but `cp` over a file leaves its attributes alone. With the page cache the failed writes are gone, so only a reboot is honest.

**Tests.** `TestASentryLeavesAnIdleGuestsFileAlone` and `TestAnIdleGuestsFileThatIsBeingWrittenOverDoesNotBoot`. `TestKnownAGuestStaysPausedAfterOneFailedSync` shows what is open.
