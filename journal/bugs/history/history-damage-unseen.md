# Damaged or deleted history goes unnoticed

[Bug 39](../../bug-numbers.md). Found by model testers of the store and of the operator's tools.

**How it showed.** A zeroed block in a file's index gave short trails and wrong verdicts. With `history/` deleted under a running controller, its `audit` and `backup` failed for good.

**Cause.** Only records and the span had checksums. Nothing looked for the open file, or made the folder again.

**Fix.** Format 2 has a checksum for each KiB of index, checked at each read, and a bad index is rebuilt from the records. Files of 0.3.0 are rewritten in the background, or at first use. Each second the folder is listed, and what is gone becomes a gap.

**Tests.** `TestNoBitOfAnIndexGivesAWrongAnswer`, `TestFilesOfTheFirstFormatOpenWhole`, `TestAFolderDeletedUnderARunningStoreIsFetchedAgain`.

**Cost.** A new format on disk: 0.3.0 would set such files aside and copy them again. Between controllers the format is as it was. While a large history is converted, a query far into it may answer `unavailable`.
