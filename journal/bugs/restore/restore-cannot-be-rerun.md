# A restore that broke off cannot be run again

A lead under Data, from a model tester.

**How it showed.** After a kill or a full disk, the next `restore` found `data/` not empty.

**Cause.** Nothing told its own leftovers from a controller's data.

**Fix.** It first checks that `data/` and `history/` are empty, and leaves the file `restoring` until it has finished. Only a folder with that file is cleared.

**Tests.** `TestARestoreThatBrokeOffCanBeRunAgain`.

**Cost.** A folder that holds another cluster's `history/` is now refused too.

**The mark outlived its restore.** Found by a model tester of the operator's tools. Its removal was not synced, so a power cut brought it back, and a kill just before it left it too.
If `controller.json` was later lost, `init`, `join` or `restore` deleted the folder's data instead of refusing. The removal is now synced, and opening a controller's folder removes the mark.
`TestARestoresMarkDoesNotOutliveTheFirstStart` shows the second; no test covers the sync.
