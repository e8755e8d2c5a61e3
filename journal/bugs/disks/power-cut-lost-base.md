# A power cut lost a new guest's base

[Bug 40](../../bug-numbers.md). Found by a model tester of the code against its libraries.

**How it showed.** On btrfs, a guest that was created shortly before a power cut had its disk and no `base`, and failed at every start.

**Cause.** Files were synced, and their folders were not. Nor was the folder of the agent's list of epochs.

**Fix.** The guest's folder and those above it are synced before it runs, and `agent.json` is written as settings are. A missing base is linked again from the image, which also mends guests that 0.3.0 left so.

**Test.** `TestADisksBaseIsSyncedAndComesBack` in `qemu`, and `TestTheFolderOfTheEpochsIsSyncedAfterTheirFile` in `agent`, which sees only that the folder is opened last.

**Cost.** Four syncs of folders for a new guest, and one at each start.
