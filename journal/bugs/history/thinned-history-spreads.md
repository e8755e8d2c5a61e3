# One controller's shortage of room ends in history lost on all

Found by a model tester of the fixes of the history. It came with the fix of [bug 37](../../bug-numbers.md).

**How it showed.** One of three controllers was short of room for 4 s. It never copied back what it had thinned, `status` was healthy, and the two others could be replaced. The newcomers copied its thinned files, and 203 of 366 entries were gone.

**Cause.** Copying, `status` and the check before a removal took a thinned segment for whole.

**Fix.** With room for two segments, a thinned one counts as missing. Each part of it of which another controller has more is merged with that, tenant by tenant, and becomes a segment of its own. The thinned file is removed last. Once all the others have been asked, they are not asked again until a restart or more thinning.

**Tests.** `TestWhatWasThinnedIsCopiedBackOnceThereIsRoom`, `TestReplicasThatThinnedDifferentTenantsMakeEachOtherWhole`, `TestACrashWhileCopyingBackLosesNothing`. `TestRetentionTakesTheOldestAndDoesNotFetchItBack` again checks that a full history fetches nothing, whether thinned or deleted.

**Cost.** After a start with room, the others read their copies of what is thinned here, and `status` waits for that. While one of them is down, this repeats every 3 s. A merge holds two segments in memory. No format changes.

**Not changed.** A controller that is still short of room does not refuse a removal for what it cannot hold.
