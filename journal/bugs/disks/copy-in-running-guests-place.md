# A copy in a running guest's place passed for its disk

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

Found by model testers of the disk store, on real guests.

**How it showed.** A store was copied while a guest ran, and the copy was mounted over it. `status` stayed healthy. After a stop and a start the guest had lost its later writes, and the real store was then refused as the old one.

**Cause.** A copy that is taken during a boot has the generations of the original. The agent saw that the guest's folder was not the one at its path, and for that very reason raised neither.

**Fix.** A `store.Run` keeps descriptors of the guest's folder and file, and raises the generation through those. Every survey compares them with what is at their paths. Anything else there is a copy, and is given generation zero at once, as is its store if that is another. So it stays old through a restart of the agent or a power cut, and `--accept-store` takes it as it takes any old copy.

**Rejected.** Raising the hidden store and telling the log: `..` from the guest's folder leads into the mount on top, so a new agent cannot reach that store. Remembering the copy only in the agent: the likeliest sequel is a reboot with the copy in `fstab`.

**What went wrong.** A new agent at first took a folder that had been moved out of the store for a sign that the whole store was a copy.

**Cost.** Two descriptors for each guest, and a few calls in each survey. The agent writes 16 bytes into the operator's copy of each running disk.

**Tests.** `TestACopyInARunningGuestsPlaceNeverBoots` and `TestACopyThatIsMountedOverAStoreIsNeitherMovedNorBooted`.
