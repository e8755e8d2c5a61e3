# The newest folder stops as an old copy

Still open. Found by a model tester of the fixes of bugs 3 and 5.

**How it showed.** A lone controller came up on an old copy of its whole folder, and a host that had rebooted joined it before it stopped. The newest folder was put back, and stopped too, for good.

**Cause.** That host holds the start of the short false history. One host's word shows that two histories exist, and not which is right.

**Fix.** None yet. The message now says so, and names `salvage` and `restore`, which lose nothing from the newest folder.

**Test.** `known-issues/operator/newest-folder-stops-as-old-copy.py`, which is expected to fail.
