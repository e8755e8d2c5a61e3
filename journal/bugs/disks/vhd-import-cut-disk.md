# An imported VHD lost its last sectors

Found by a model tester of images and imports.

**How it showed.** A VHD with Azure's or VirtualBox's creator code was imported, and replaced the VM's disk. Its last sectors, where a GPT keeps its second copy, read as zeros. Images were cut in the same way.

**Cause.** A VHD's footer has both a size and a geometry, which is rounded down. QEMU 7.2 goes by the geometry unless it knows the creator, and nothing checked what came of a conversion.

**Fix.** QEMU is told to take the footer's size. Every converted disk must also hold the partitions in its table, which does not rest on any format's header.
One extent of a split VMDK was suspected of passing for a whole disk. QEMU 7.2 refuses it, but only as "Invalid argument". It is now refused by name, since it has no descriptor within it.

**Cost.** A VMDK, VHD, VHDX or VDI whose table claims more than the disk has is refused, even if it was always so. As qcow2 it is taken. A host's cached copy of a VHD image stays cut until the image is removed and fetched again.

**Tests.** `TestAVHDHasTheSizeInItsFooterWhoeverMadeIt`, and two rows of `TestOtherFormsAreRefusedByName`.
