# A kept folder of 0.3.0 is not taken back

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Open. A lead of a model tester of guests' disks, which a test of the driver confirms.

**How it shows.** A folder that 0.3.0 made is set aside before any agent has labelled it. When a restore brings its VM back, the VM is `failed` for a missing disk until the operator renames the folder. No data is lost.

**Cause.** A kept folder is found by its label.

**Why it stays.** Without a label the folder has only the VM's id, which a restored or rolled-back log issues again, to any tenant. Its record has no tenant, and addresses and boot numbers repeat too. Taking it back by those would bring back [a disk that is given away](../disks/disk-given-away.md).

**Test.** `TestKnownAKeptFolderWithNoLabelIsNotTakenBack` in `qemu`, expected to fail.
