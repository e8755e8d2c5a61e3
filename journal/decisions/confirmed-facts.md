# A survey reports only what a sync has confirmed

**The problem.** A host's survey read the store through the kernel's cache, so [the log came to know what the device lacked](../bugs/disks/log-knew-what-the-device-lacked.md).

| option | why not |
| --- | --- |
| Surveys wait for every writer, and a failed sync makes the store unreadable until its next mount. | VMs could no longer be moved off a store that has failed, which is when they most need to be. One passing error would cost every guest a reboot. |
| Undo the write whose sync has failed. | A file system that has given up refuses the rename back. |
| Keep the earlier value in the agent's memory, and sync the store when an agent starts. | Linux marks the pages of a failed write clean, so that sync succeeds and the next agent still reads what the device lacks. An agent would also wait for a store that hangs. |

These were reasoned, and not built.

**The choice.** The earlier value is a symbolic link in `/run`, which lives exactly as long as the cache: past an agent, and not past a reboot. It is made before the write, and removed once that write's own sync has succeeded. A failed step is never mended by a second sync, but only by writing the fact anew. A link that outlives a remount makes a survey say too little, which the next write of that fact corrects.

**What is not held back.**

- A source's verdict that its guest has left counts from the rename on. The device may have it even though the sync failed, and the target has synced the whole disk by then. To hide it would let the guest go on at the source, on a disk that a reboot shows as given up.
- A deletion syncs the removal of the layer first. If only the last sync fails, a reboot can bring back a folder with a manifest and no data, which is listed as a stray.
- Which folder is attached is not told to the log, and is put right after a reboot.

**The test's drive** is a file that a child process serves through FUSE, beneath a loop device. A power cut is that child's death. A server within the test's process could never be killed while a sync waited for it.
