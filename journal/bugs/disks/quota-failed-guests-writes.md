# A store that was over its quota failed its guests' writes

Found by a model's review of the design, and reproduced with QEMU's fault injector.

**How it showed.** A write that the store refused with `EDQUOT`, as ZFS, btrfs and NFS do, reached the guest as an I/O error. A full store is promised to pause its guests.

**Cause.** By default QEMU pauses a guest only for `ENOSPC` (`blk_get_error_action`).

**Fix.** Each writable device has `werror=stop`. The agent already lets such a guest try again at each poll.

**Cost.** QEMU cannot choose by the error. So a store that is broken or has turned read-only now pauses its guests too, where they got errors. They lose nothing, but can then be moved only by force. A guest gets this at its next start or live move.

**Test.** `TestAStoreThatIsOverItsQuotaPausesAGuest`.
