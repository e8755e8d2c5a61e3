# A bare layer of 0.3.0 replaced a good disk

Found by a model tester of upgrades, and by a model review of the manual's caveats.

**How it showed.** A `disk.qcow2` that was copied as 0.3.0's manual says was imported without `--layer-on`. The import succeeded and deleted the VM's disk, and the guest never booted.

**Cause.** Only header extensions told a layer from a whole disk, and 0.3.0 wrote none.

**Fix.** The file is judged by its holes. Such a layer is laid out as `qemu-img create` leaves it, has no compressed cluster, and has its image's size. It has holes wherever the guest did not write, while a whole disk has them only for zeros.
So a file of that layout is refused if its first sector is a hole, or if it lacks more clusters of a cached image of its size than it shares. Palisade's own exports have another layout, and are never held to this.

**Rejected.** Asking for a boot sector, as of an image: a guest that grows its partition, or writes to a FAT, copies that sector into its layer. It would also refuse the export of a disk that needs a rescue.
Keeping the old disk until the new one has booted: a host knows only that QEMU runs, and this guest was `running`.

**Cost.** An unrelated whole disk that happens to have an image's size is refused too, and must be compressed first. An import reads each cached image of its size once.

**What is left.** A layer passes if the VM's host lacks its image and the guest wrote its first 64 KiB. A VM that still lies on that image keeps it on its host.

**Test.** `TestALayerThatNothingMarksDoesNotPassForAWholeDisk`.
