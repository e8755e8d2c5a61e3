# A copy from before the upgrade passed for a running guest's disk

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

The trials of [an earlier fix](copy-over-running-disk-unseen.md) found it (`copy-from-before-upgrade-goes-unnoticed`). A copy that was taken under 0.4.0 was written over its guest's file after the upgrade, and booted without the later writes.

Such a copy has no count in its header. That read as zero, which was excused, since QEMU may write back the header that it read.

A running QEMU does so only for a file that has lazy refcounts or bitmaps, or that it finds corrupt. In any other file, a count that has vanished now shows a copy. This costs nothing.

A count of zero is still excused, since a host's shutdown writes one while the agent may be polling. So a copy from before the first poll of a later boot still passes.
The tests are `TestAHeaderWithNoPulseIsACopyUnlessQEMUMayHaveWrittenIt` and `TestKnownACopyFromBeforeALaterBootsFirstPulseBoots`.
