# Copying a missing folder back booted half a disk

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of the fix for [bug 29](../../bug-numbers.md).

**How it showed.** The agent booted a guest while tar was still writing its disk. It was `running`, and read wrong data.

A model tester of the operator's tools then booted a copy that had broken off: after the agent's restart, after a host's power cut, and in `base`.

**Cause.** Any `disk.qcow2` was taken for whole, and so was any `base`.

**Fix.** A folder is not claimed while any process has one of its files open for writing, which the kernel tells by refusing a read lease. Before every boot, each table and cluster that `disk.qcow2` points to must lie within the file. So must those of a qcow2 `base`, and a raw one must be as long as the disk. A `base` that fails this still passes if it has the image's checksum.

A sound disk passes after a power cut, because QEMU syncs the file before it writes a pointer to a new cluster (`qcow2_alloc_cluster_link_l2`, `qcow2_cache_flush_dependency`). That was read in its source, and tested with kills, not with real power cuts.

**Test.** `TestAFolderIsNotUsedUntilItsCopyIsWhole`, `TestEveryCutOfAQcow2FileIsSeen` and `TestADiskWhoseWriterWasKilledIsWhole` in `qemu`.

**Cost.** Each boot reads the tables, about 128 KiB for each GiB in use. A file of full length with wrong bytes in it is not noticed.

**Failed.** The first fix noted the disk's length in the record, and measured only folders that it remembered as missing. A power cut outdated the one, and a restart lost the other.

**Rejected.** The refcounts: QEMU counts a cluster before it writes it. Demanding the image's checksum of every `base`: the manual lets a VM take over a disk of another image.
