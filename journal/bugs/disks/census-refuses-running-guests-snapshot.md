# A census refuses the snapshot of a guest that runs

**Superseded** in 0.6.0 by [notes of switches](../../decisions/switch-notes.md). It is fixed: the host reports such a guest with the sign `Isolated`, which lets its disk be saved. `TestAGuestThatRunsWithNoNetworkCanBeSavedInACensus` replaces the known test. The rest of this page describes 0.5.0.

Found by a model tester of [the fix that has snapshots wait for a census](snapshot-skips-census.md), as `census-refuses-running-guests-snapshot`. It is open, and no release had it.

**How it shows.** One of a host's two VMs moves away after the backup, and the cluster is restored while a third host is down. The other guest runs throughout, but its VM is `starting`, and its snapshots are refused. That still held after 70 s of tries.

**Cause.** Only a report that the guest runs takes its disk out of the census. None reaches the log. An address has left the host since the backup, so its agent withholds all tenants from the filter until the restore's wait ends (`memo.tenants`). And an agent holds back the report of a running VM whose tenant the filter lacks, since `running` must mean that packets pass (`reportAgain`). The first guess, that the host is dark, was wrong: it holds its lease throughout. On real processes the VM was `running`, and its snapshot was taken, within 8 s of declaring the missing host off.

**Why it stays.** The log cannot tell such a guest from one that is off and has a later disk elsewhere. Undoing the fix would bring back a snapshot of the wrong disk, while this refusal loses nothing and names its way out. Sending the report anyway would call a VM `running` that has no network. A fix needs a new sign for a guest that runs with no network, and a rule of the log that trusts its disk on that. None was built.

**Test.** `TestKnownACensusRefusesTheSnapshotOfAGuestThatIsNotReported` shows the log's half.
