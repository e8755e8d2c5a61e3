# A restore booted the disk that a move had left behind

Found by the simulation of disks, and by a model's reading of the fix for live moves.

**How it showed.** A VM was moved cold, or its source was declared off in a handover, and the source never heard that it was to delete the old disk. After a restore from before the move, that disk booted. The later writes were only on a kept disk.

**Cause.** Only the source's own verdict kept an old disk off, and these sources have none.

**Fix.** The target knows what the source cannot. A restore has each host take a census: the host says when the log has a record of every disk in its store. Until all have, or are declared off, no disk of the backup boots or is copied.
A stray that names a VM of the backup, and that may have run, then keeps that VM's disk off for as long as it is kept. A guest that is found still running on the backup's disk ends the doubt, and so does the operator's acceptance of the store.

**Rejected.** A verdict at the source of a cold move. It adds a step to each move, and a source that is declared off can store none.

**Cost.** After a restore, a guest that is off waits for the last host. Running guests are untouched. A copy that was only attached counts as having run, so a VM can be held for a disk that has nothing new. The hosts' protocol has four more fields.

**What it missed.** A host that is declared off, or that the backup lacks, [cannot be asked](restore-missed-disk-on-absent-host.md).

**Tests.** `TestARestoreBootsNoDiskThatAColdMoveLeftBehind` and `TestARestoredDiskBootsOnceNoHostCanHaveALaterOne`.
