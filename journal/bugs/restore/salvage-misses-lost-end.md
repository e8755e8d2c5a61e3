# `salvage` does not notice that the log has lost its end

Found by reading, with the fix of [damage in an earlier segment](salvage-stops-at-earlier-segment.md).

**How it showed.** With the log's last segment deleted, or an old copy of the log in place, `salvage` wrote a short state and reported it like any other.

**Cause.** What is left is a sound log. A start compares its end with the file `applied`, and `salvage` did not.

**Fix.** It does, and says that the file lacks entries which the controller had applied. It still writes the file and succeeds: the entries are not on that disk, and salvage is the remedy that a controller names when every log is short.

**Tests.** `TestSalvageNoticesThatTheLastSegmentIsGone`, `TestSalvageSaysThatTheLogHasLostItsEnd`.

**Cost.** None.

**Limits.** If `applied` is gone, or is as old as the log, nothing tells. The missing entries may all be empty ones.
