# Mounting `qemu/` late buries the guests that were made meanwhile

Open, and no fix has been tried. Found by a model tester of the operator's tools. 0.3.0 has it too.

**How it shows.** A host boots without its `qemu/` mount. Its old guests fail, but it takes new ones, whose disks go into the bare mount point. Once the operator mounts it, each of those is ended as missing its disk.
The bytes are still beneath the mount, but the message advises discarding the disk.

**Cause.** The driver makes whatever folders it lacks. Nothing outside `qemu/` notes that the host has had a store.

**To try.** A random mark in `qemu/` and beside it, with no new disk while they differ. A host whose store is really lost must have a way back.

**Test.** `known-issues/guests/late-mount-buries-new-guest.py`, which is expected to fail.
