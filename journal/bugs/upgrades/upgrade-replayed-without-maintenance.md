# An upgrade from 0.4.0 would have replayed the log without its maintenances

Found by the review of [the unsaved maintenance](../log/maintenance-not-saved.md): an upgrade is itself a restart from such a snapshot.

**How it showed.** As that bug did, at the very restart that installs its fix.

**Cause.** The snapshot lacks the bit, and the log before it is gone.

**Fix.** The history is synced before each save, and a replay never overwrites it. So a start replays the folder once, offline, beside its history. That tells which hosts were in maintenance, and which commands a restarted controller applied as if none was. Both are written into the snapshot, so that a follower which fetches it replays alike.
The state is then compared with the history's last word on each VM's host, groups and addresses, each rule, block and quarantine. If they differ, or the history lacks a start on which a maintenance bears, the controller refuses to start, and `salvage` lists the differences.
The upgrade seeds the running hash with the state's fingerprint, and no host is served until every voter agrees. Hosts then load their tables again.

**What was rejected.** To take every cordoned host for one in maintenance is wrong for a plain cordon, and for a controller that had forgotten. To compare only the log's end with the history misses a controller that parted earlier and has saved since.

**Across a gap.** A lost record may have undone any earlier one, but it would have left a later version. So a record from before a gap counts against a VM or a group whose version is older than it. `TestAChangeThatTheStateLacksIsSeenAcrossAGapInTheHistory` shows that. The first try counted every record of a VM, and the random histories showed a false alarm, since some records leave the VM's version alone.

**What is left.** A difference whose own records are gone is not seen, if all controllers share it. No check can see it: the folder is then the same as that of a cluster whose clients were told what the replay did. To refuse on the doubt alone would refuse every cluster whose history has been trimmed. Former keys cannot be recovered either: a revoked witness whose name was enrolled again must be switched off, and the hold waits meanwhile.

**Tests.** `TestAFolderOf040OpensToWhatItsClientsWereTold`, `TestAFolderOf040IsNotOpenedOnAGuess`, and `make test-upgrade-0.4.0`.

**Cost.** The first start reads the whole history twice, and decodes it from the first maintenance on. Release 0.4.0 cannot read an amended snapshot.
