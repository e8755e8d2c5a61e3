# A disk booted on another image than its own

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of the operator's tools, as it tried [the spare images](put-back-damaged-neighbours.md).

**How it showed.** A kept disk of image A was given to a VM of image B with `cp`, or its folder came back without `base`. The guest was `running` and read wrong data, and the host then wrote B over the `base` that had been supplied.

**Cause.** Nothing said which image a disk lies on. `cp` wrote through the link to B's spare, for which QEMU reads B's original.

**Fix.** A new disk has its image's checksum in an extension of its qcow2 header, so it travels with the file. A boot takes that image from the host's cache, or a `base` with that checksum, or fails and names it.

Disks of 0.3.0 have no checksum, and still booted on B after such a `cp`. Now the host notes the image in a second extension whenever it links such a disk's folder to a spare, as it does at the upgrade.
`cp` replaces that note with the disk, and a disk boots on no link that its note does not name. The manual's `ln -f` brings a note and its link together.

**Tests.** `stamp_test.go` in `qemu`.

**Cost.** A `base` that is a file of its own is read whole at each boot. The upgrade writes 40 bytes to the header of each old disk, also under its QEMU.
A copy from before the upgrade that `cp` writes over a link is refused even if its image is the same, until its `base` is copied with `--remove-destination`. So is an old disk that `qemu-img rebase` has given a backing file, which leaves no place for a note.

**What is left.** A copy from before the upgrade that comes with no `base` says nothing of its image, and gets the VM's. `TestKnownACopyFromBeforeTheUpgradeWithNoBaseGetsTheVMsImage` shows that.

**Rejected.** A binding stamp for old disks, which would make that guess permanent. A note in the folder, which `cp` would leave beside the wrong disk.
