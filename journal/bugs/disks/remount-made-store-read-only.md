# A remount made an idle store read-only

Seen once in a test of 0.6.0, and then reproduced.

**How it showed.** After `mount -o remount,size=3g` of a sealed store with no running guest, no guest could start.

**Cause.** With no line in fstab, `mount` takes the other options from the topmost mount, which is the seal's read-only cover. The kernel then makes the whole file system read-only, unless a file is open for writing.

**Fix.** The agent keeps the store's `trial` open for writing, so that remount fails as busy, as it does under a guest. The manual says to remount in a private namespace without the seal. While no agent runs, the remount still succeeds, and `status` then names the store.

**Test.** `TestARemountLeavesAnIdleSealedStoreWritable`.

**Cost.** One descriptor.
