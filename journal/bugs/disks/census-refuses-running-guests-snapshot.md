# A census refuses the snapshot of a guest that runs

Found by a model tester of [the fix that has snapshots wait for a census](snapshot-skips-census.md), as `census-refuses-running-guests-snapshot`. It is open, and no release had it.

**How it shows.** One of a host's two VMs moves away after the backup, and the cluster is restored while a third host is down. The other guest runs throughout, but its VM is `starting`, and its snapshots are refused. That still held after 70 s of tries.

**Cause.** Only a report that the guest runs takes its disk out of the census. None reaches the log, it seems because its host is dark in the restore's wait. That was not traced.

**Why it stays.** The log cannot tell such a guest from one that is off and has a later disk elsewhere. Undoing the fix would bring back a snapshot of the wrong disk, while this refusal loses nothing and names its way out. No fix was built.

**Test.** `TestKnownACensusRefusesTheSnapshotOfAGuestThatIsNotReported` shows the log's half.
