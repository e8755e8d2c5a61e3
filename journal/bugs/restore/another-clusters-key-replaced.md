# A backup or a saved key replaced another cluster's only key

Found by reviews of backups, which followed the manual twice with a new cluster in between.

**How it showed.** `palisade backup` and `snapshot-repository save-key` replaced the old cluster's file without a word. Nothing could open that cluster's snapshots afterwards.

**Cause.** Neither looked at the file that it replaced.

**Fix.** `init`, `restore`, `backup`, `controller salvage` and `save-key` ask one function whether the file there is known to be their own. `save-key` refuses any other. The rest move it to a dated name, since a nightly job that began to fail would leave the new cluster with no backup.
An encrypted backup cannot be opened by the job that writes it. So its age header has a line of the type `palisade-cluster`, with the hash of the authority's certificate. age's format has readers pass over such lines.

**Cost.** An encrypted backup shows which cluster made it. The first backup after the upgrade sets aside an encrypted one of 0.6.0, which has no such line. The old file is read once.

**Test.** `TestABackupReplacesOnlyItsOwnClusters` and `TestNoCommandReplacesAFileThatMayBeAnotherClustersKey`.
