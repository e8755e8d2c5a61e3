# A disk booted on another image than its own

Found by a model tester of the operator's tools, as it tried [the spare images](bug-put-back-damaged-neighbours.md).

**How it showed.** A kept disk of image A was given to a VM of image B with `cp`, or its folder came back without `base`. The guest was `running` and read wrong data, and the host then wrote B over the `base` that had been supplied.

**Cause.** Nothing said which image a disk lies on. `cp` wrote through the link to B's spare, for which QEMU reads B's original.

**Fix.** A new disk has its image's checksum in an extension of its qcow2 header, so it travels with the file. A boot takes that image from the host's cache, or a `base` with that checksum, or fails and names it.

**Test.** `TestADiskBootsOnlyOnTheImageThatItWasMadeOn`.

**Cost.** A `base` that is a file of its own is read whole at each boot.

**What is left.** Disks of 0.3.0 have no checksum, and the manual's `ln -f` is right for them. To stamp one with the `base` that it has now could make just this mistake permanent.
