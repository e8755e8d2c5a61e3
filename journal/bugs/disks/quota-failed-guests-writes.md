# A store that was over its quota failed its guests' writes

Found by a model's review of the design, and reproduced with QEMU's fault injector.

**How it showed.** A write that the store refused with `EDQUOT`, as ZFS, btrfs and NFS do, reached the guest as an I/O error. A full store is promised to pause its guests.

**Cause.** By default QEMU pauses a guest only for `ENOSPC` (`blk_get_error_action`).

**Fix.** Each writable device has `werror=stop`. The agent already lets such a guest try again at each poll.

**What failed.** A model tester then found a guest paused for good, as if its store were full. QEMU fails every flush after one failed sync (`handle_aiocb_flush`). Such a guest now gives the true cause and the remedy, and `status` fails.
Without the pause its disk is just as dead, so that stays. [Another page](failed-sync-paused-idle-guest.md) has what was tried since.

**Cost.** QEMU cannot choose by the error. So a store that is broken or has turned read-only now pauses its guests too, where they got errors. They can then be moved only by force. A guest gets this at its next start or live move.

**Tests.** `TestAStoreThatIsOverItsQuotaPausesAGuest`, and `TestKnownAGuestStaysPausedAfterOneFailedSync` for what is open.
