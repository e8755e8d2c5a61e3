# A stale place passed for the snapshot repository

Found by a test of 9538fb6a that rolled a move of the repository back.

**How it showed.** `set` took the former folder. A snapshot that it lacked stayed listed as sound, and `status` was healthy. A recovery then booted older data.

**Cause.** Only the mark was checked, and every former place or early copy has that.

**Fix.** A change of address puts every ready snapshot in doubt. A chore for each series has a host read the manifests, and ends the doubt of those that it finds. `status` names the others. They are sought again at each `set`, and at least hourly.
A new mark after each move would have been simpler, but would not catch a copy that was made too early.

**Cost.** At most 16 series are searched each second, and a VM is not recovered until one of its snapshots has been found. A snapshot and a chore have new fields, and hosts a new task. Only manifests are read, so a copy that is cut short within a snapshot shows at its restore, as other damage does.

**Tests.** `TestAfterAMoveOnlyTheSnapshotsThatThePlaceHasAreSound` and `TestASearchBlamesTheFirstMissingSnapshotAndDeletesNothing`.
