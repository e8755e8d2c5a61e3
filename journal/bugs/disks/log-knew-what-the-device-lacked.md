# Hosts reported what was only in their cache

Found by tests of 0.6.0 on a drive that fails or loses its power at a chosen write.

**How it showed.**

- A move, a restore or an import was confirmed though the sync of its last rename had failed. The old disk was deleted, and after a reboot the new one was missing.
- After a power cut during a slow write of a disk's generation, the only copy was refused as an old one.
- After one failed sync of `store.json` and a reboot, so was the whole store.

**Cause.** A survey read files through the kernel's cache, and the log keeps the highest that it is told.

**Fix.** Each such write is listed in `/run` from before it begins until its sync has succeeded, and a survey reports the earlier value meanwhile. See [the decision](../../decisions/confirmed-facts.md). The new test found the same mistake in staging a folder, in a rescue disk, in an adoption and in the acceptance of a store.

**Tests.** `TestTheLogNeverKnowsWhatTheDeviceLacks` fails the drive for good, fails it once, and cuts its power, at each write and flush of 14 operations. Nine of them fail without the fix. `TestAFolderConfirmsOnlyWhatItsDeviceHas` does the same to a repository's mark, snapshot and sweep, and found nothing.

**Cost.** A survey reads one more link in `/run` for each disk. No format changes.
