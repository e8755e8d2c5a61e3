# After an ignored reboot, growing a disk succeeded and was not done

Found by a model tester of moves.

**How it showed.** `vm update --disk` returned at once, and the guest went on seeing the old size.

**Cause.** The write waited only for a VM that was reported as running, and the host grew only the disk of one that was as wanted.

**Fix.** The host grows the disk of any guest that runs. The write waits for any guest that may, and so fails with the ignored reboot as its reason.

**Test.** `TestAResizeIsNotConfirmedWhileTheGuestHasItsOldSize` in `state`, and `TestADiskGrowsUnderAGuestThatIgnoresItsButton` in `reconcile`.
