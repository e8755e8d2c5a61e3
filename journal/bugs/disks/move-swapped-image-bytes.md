# A move put a guest on other bytes of its image

Found by a model tester of guests, after the fix for VHDs that were cut short.

**How it showed.** A guest moved to a host that had release 0.4.0's cut copy of its image. Its last sectors turned to zeros, and the move succeeded.

**Cause.** The target took its cached file for the source's if the published file's checksum was the same. But each host converts that file for itself.

**Fix.** The target lists its copy's checksums, as it would to resume a copy, and shares the file only if the source has nothing to send. Otherwise the disk brings its own base. That also covers a copy that has rotted.

**Rejected.** Comparing the disks' sizes would catch only this one cause. One checksum in the source's description could take longer than that call may.

**Cost.** Both hosts read the image once for each move, before the guest is touched.

**Test.** `TestAMoveKeepsItsImagesBytesWhateverTheTargetHasCached`.
