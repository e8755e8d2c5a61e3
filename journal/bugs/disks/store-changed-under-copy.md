# A store was accepted while a disk was being copied into the former one

The agent writes a file through its descriptor, and then takes it by its path. An operator copied a store in the middle of a move to it, mounted the copy and accepted that. The rest of the data went to the first store, and the agent then took the copy's half of the file.

In the trial with a real guest, the check of the qcow2 file found it cut short, and the move failed with a false report of a damaged disk. No such check follows the copy of an image or a snapshot's restore, after which the former disk is deleted.

The agent already kept its store while a guest ran. It now does so while any disk is being made, filled or uploaded. To compare inodes before each rename was the other option, which six places would each have had to remember.

**Tests.** `TestAnAgentStaysWithAStoreInWhichAFileIsUnfinished` and `TestAHostKeepsItsStoreWhileADiskIsBeingMade`.
