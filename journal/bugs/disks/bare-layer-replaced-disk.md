# A bare layer of 0.3.0 replaced a good disk

Found by a model tester of upgrades, and by a model review of the manual's caveats.

**How it showed.** A `disk.qcow2` that was copied as 0.3.0's manual says was imported without `--layer-on`. The import succeeded and deleted the VM's disk, and the guest never booted.

**Cause.** Only header extensions told a layer from a whole disk, and 0.3.0 wrote none.

**Fix.** No test of the file can settle it: a layer has holes wherever its guest did not write, a whole disk has them for its zeros, and the two can be the same bytes. So the host says only whether the file *could* be a layer:
it is laid out as `qemu-img` leaves it, has a hole, and has no compressed cluster. The log then keeps the old disk for the VM's owner, who alone can tell. The owner deletes it, or gives it back to the VM, and it goes with its VM at the latest.
A plain layer is still refused, to name the cause: its first sector is a hole, or is that of a cached image of its size, of which it lacks twenty clusters for each that it shares. A snapshot or a kept disk is proved by its checksums, so its predecessor is deleted as before.

**What failed.** The first fix compared the file's holes with each cached image of its size. A layer passed on a host that lacked its image, and a whole disk of an image's size was refused. With no comparison at all, nothing was lost, but a plain layer was imported and did not boot.

**Rejected.** Asking for a boot sector, as of an image: a guest that grows its partition copies that sector into its layer. Deleting the old disk once the new one has booted: a host knows only that QEMU runs, and this guest was `running`.
Keeping the old disk after every import: the usual import goes into a new VM, and would leave a useless disk each time.

**Cost.** After the import of a plain, sparse qcow2 file, the old disk holds its room and quota until someone deletes it. The quota can be passed by one disk, or a tenant that had used it up could not import. Tenants have one more route.

**Tests.** `TestALayerThatNothingMarksDoesNotPassForAWholeDisk`, `TestADiskIsKeptForItsOwnerIfItsSuccessorIsNotProvedWhole`, `TestReplacedDisksCountAgainstTheQuotaUntilTheirOwnerDeletesThem`, and with real guests `TestAnOwnerGetsBackTheDiskThatALayerReplaced`.
