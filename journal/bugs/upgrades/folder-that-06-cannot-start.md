# A folder on which 0.6.0 panics or halts had no way on

Found by tests of changes with several edits, on the real programs. The edits' own bugs have their own files.

**How it showed.** A committed command panicked at every start. Or a replay failed the log's check, since `Host.Used` had drifted. Or a disk named a deleted snapshot, and its host's orders panicked. Only an older backup helped.

**Cause.** The fault is in the stored data, so mending the edits does not reach it.

**Fix.** [The bridge](../../decisions/bridge-0.6.md) refuses the first and finds the drift of the second. The upgrade's command refuses the disk of the third, which holds nothing, so its VM fails until it is reset again. Giving that disk the VM's own origin would probably be right, but would boot on a guess.

**What is left.** A disk that was tied to a wrong snapshot which still exists cannot be told from a right one.

**Tests.** `cmd/palisade/upgrade_stopped_test.go`, on four sets of folders that 0.6.0 wrote with real guests.
