# A power cut emptied a controller's mark

Found by a test of 0.6.0 on a drive with a write cache.

**How it showed.** A controller had stopped for good, since its log was an old copy. After a power cut, its next start ended with an empty message. An earlier cut would have lost the mark.

**Cause.** `MarkBehind` synced nothing, and `SaveDoubt` did not sync its folder.

**Fix.** Both use `settings.WriteFile`. That costs two syncs, once.

**Test.** `TestAControllersMarksOutlastAPowerCut`.
