# An upgrade from 0.4.0 would have replayed the log without its maintenances

Found by the review of [the unsaved maintenance](../log/maintenance-not-saved.md): an upgrade is itself a restart from such a snapshot.

**How it showed.** As that bug did, at the very restart that installs its fix.

**Cause.** The snapshot lacks the bit, and the log before it is gone.

**Fix.** The history is synced before each save, and a replay never overwrites it. So a start replays the folder once, offline, beside its history. That tells which hosts were in maintenance, and which commands a restarted controller applied as if none was. Both are written into the snapshot, so that a follower which fetches it replays alike.
The state is then compared with the history's last word on each VM's host, groups and addresses, each rule, block and quarantine. If they differ, or the history lacks a start on which a maintenance bears, the controller refuses to start, and `salvage` lists the differences.
The upgrade seeds the running hash with the state's fingerprint, and no host is served until every voter agrees. Hosts then load their tables again.

**What was rejected.** To take every cordoned host for one in maintenance is wrong for a plain cordon, and for a controller that had forgotten. To compare only the log's end with the history misses a controller that parted earlier and has saved since.

**What is left.** A difference from before a gap in the history is not seen, if all controllers share it. Former keys cannot be recovered: a revoked witness whose name was enrolled again must be switched off, and the hold waits meanwhile.

**Tests.** `TestAFolderOf040OpensToWhatItsClientsWereTold`, `TestAFolderOf040IsNotOpenedOnAGuess`, and `make test-upgrade-0.4.0`.

**Cost.** The first start reads the whole history twice, and decodes it from the first maintenance on. Release 0.4.0 cannot read an amended snapshot.
