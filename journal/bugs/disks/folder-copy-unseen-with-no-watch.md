# With no watch, a copy of a guest's whole folder can go unseen (open)

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of guests' disks. 0.3.0 notices no copy at all.

**How it shows.** `disk.qcow2` is a symbolic link. The folder is put back with `cp -a`, while the agent restarts or from a copy of the same boot. The VM shows `running`, on a mix of both disks.

**Cause.** Such a guest has no watch, so only the times of `seed.iso` and `qmp.sock` show a copy. `cp -a` puts those back, and a new agent takes them from the copy.

**Why it is open.** Two fixes were weighed, and neither was built. A file's ctime also moves with a backup that puts times back, which has crashed healthy guests before. A record that is not this QEMU's is also what an interrupted start leaves, and a copy of the same boot has the right one.

**Test.** `TestKnownAGuestWhoseDiskIsALinkRunsOnUnderACopyOfItsFolder`.
