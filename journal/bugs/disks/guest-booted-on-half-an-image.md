# A guest booted on half an image

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of the operator's tools.

**How it showed.** A host's `qemu/` was put back with tar, which broke off in `images/SUM`. The guest booted, showed `running`, and read zeros where its image has data.

**Cause.** A base that is a spare is read through the cache's original, which a boot took on trust. Only the next minute's mending looked at it.

**Fix.** Before a boot, an original that differs from its spare in size or time is checksummed, and dropped if it is damaged. The folder's own base is then checked, and takes its place.

**Test.** `TestNoGuestBootsOnACachedImageThatIsCutShort`.

**Cost.** One read of the image for each boot while the two differ. Damage that keeps a file's size and time is still unseen.
