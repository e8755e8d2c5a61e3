# `salvage` of a deposed leader replaces a newer backup

Found by a model tester of the operator's tools.

**How it showed.** A leader was cut off with 40 writes that never committed. Its salvage reported the higher version and replaced a backup that held a confirmed revocation, which the restore then undid.

**Cause.** `salvage` printed and compared a version that counts the uncommitted end of the log.

**Fix.** It prints the last version that it knows to be committed, and names the rest apart. It replaces a backup only if that version reaches the file's, or the states are the same. The manual gives each salvage its own file name.

**Tests.** `TestSalvageKeepsABetterBackup`, `TestSalvageGoesByTheCommittedVersion`.

**Cost.** In doubt it refuses, so a better survivor may need another file name. A follower may not have heard of the last commit, so survivors that print the same version can still differ in what follows it.

**A remainder.** The log's commit index is saved only with a later entry, so a quiet cluster's last write was always in doubt, and a deposed leader ranked above the survivor that had it.
A model tester of the operator's tools showed that with five voters. `salvage` now also counts up to the entry that the file `applied` names. `TestSalvageCountsTheLastWriteAsCommitted` shows it.
