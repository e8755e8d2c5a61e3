# After a restore, the advice hid that a later disk had an heir too

Found by a model tester of the census, before the release.

**How it showed.** A VM left disk A for B, and B for C, whose host was then lost. After a restore from before both moves, the operator was told to import B. Nothing named C, which had all the later writes.
If B had never been in its VM's place, it passed for the copy of a failed move, and A booted.

**Cause.** The log used a stray's heir only to tell whether the stray was the earlier disk.

**Fix.** A stray that has an heir has been its VM's disk, so it counts as a later one. Its record keeps that heir until a host reports it, and the VM's problem names it.

**Rejected.** Refusing to import B. If C is gone for good, B is the best that is left.

**Cost.** The hosts' protocol and a disk's record each have one more field.

**Test.** `TestARestoreNamesTheMissingHeirOfALaterDisk`.
