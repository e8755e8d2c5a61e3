# A guest ran on a disk that had been replaced

Found by a model tester of the operator's tools.

**How it showed.** A `tar` that put a folder back broke off after the disk, and the guest booted. The operator ran it again. The VM stayed `running` on the unlinked file, and all that it wrote was gone at its next reboot.

**Cause.** Nothing compared the file that QEMU has open with the one in the folder.

**Fix.** Each poll of a guest looks for an unlinked disk among QEMU's files. Such a guest is ended as `crashed`, with that reason.

**Test.** `TestAGuestDoesNotRunOnADiskThatWasReplaced`.

**Cost.** About 30 reads of `/proc` for each guest, twice a second. What the guest wrote until then goes with the file that the operator replaced.
