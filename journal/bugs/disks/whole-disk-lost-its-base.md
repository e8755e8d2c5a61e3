# A finished restore or import was thrown away

Found by a model tester of snapshots. An import failed so once on a busy machine.

**How it showed.** The command failed with "its file base is gone", and the VM kept its old disk.

**Cause.** A survey reads a folder's manifest, and then its layer. If the disk was committed between the two, the survey saw a layer with the blank folder's manifest, which does not say that it stands alone.

**Fix.** The layer gets its name under the store's lock. A survey then also cannot report it before that name is durable.

**Cost.** A survey may wait for one sync of a folder, and the pause of a live move for one survey.

**Test.** `TestASurveyNeverSeesALayerWithItsBlankFoldersManifest`.
