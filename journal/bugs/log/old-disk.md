# A controller on an old disk confirms what no host applies

[Bug 3](../../bug-numbers.md). Found by a model reviewer of the design.

**How it showed.** A lone controller came back on an older `data/`. It was "healthy", and confirmed a revocation while the traffic flowed. So would several that were all rolled back.

**Cause.** It numbered versions again in the same epoch. Hosts that were ahead counted as having them, and once its versions passed theirs, it sent them the tail of another history.

**Fix.** Two checks, since each sees what the other cannot.

- A replica notes the last entry that it applied in the file `applied`, outside `data/`. It votes for no log that lacks that entry, its own included. A lone voter refuses to start, before it has answered anyone.
- If the whole folder went back, only hosts know. The first command of each start is a random number, and hosts repeat the latest in every acknowledgement and pull.
  A replica counts no acknowledgement that contradicts its log. It stops, and leaves a mark in `data/` that keeps it stopped. This holds however far its versions have got.

Both messages name the way out: the newest folder, or `salvage` and `restore`, which begins a new epoch.

**Tests.** `TestALoneVoterDoesNotStartOnAnOldDisk`, `TestVotersElectNoOneWhileEveryDiskIsOld`, and `TestAControllerThatIsBehindItsHostsStops`, whose hosts are frozen until the versions have passed theirs.
The simulation fails a seed in which a sound controller takes itself to be behind. `TestTornTailIsRepaired` tears a write that had been applied, which is now rightly refused, so it removes that note too.

**Cost.** One unsynced write of 20 bytes for each batch applied, about 12 bytes in an acknowledgement, and one commit before a started controller takes writes.
A lone controller whose `data/` was emptied used to begin a new, empty cluster, and now refuses.
With the whole folder rolled back, which the guarantees assume away, the controller answers from its old state until the first such host reaches it.

**Not taken.** Beginning a new epoch by itself would undo the lost revocations without anyone knowing. Comparing versions alone fails once they have passed the hosts'.
Raft's terms cannot name a history, since an old disk repeats them.
