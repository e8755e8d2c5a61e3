# After a salvage, `wait` confirms a change that the restore undid

Found by a model tester of the operator's tools. A remainder of [bug 11](../../bug-numbers.md).

**How it showed.** A leader was cut off with versions 56 to 79 in its log, which never committed. The others committed a revocation as 56, and were lost. After a salvage and a restore, `palisade wait 56` said "enforced" while the revoked rule passed traffic.

**Cause.** The file did not say where its committed versions end, so the restore vouched for all of them.

**Fix.** The manifest names the first version in doubt, and the restore counts those from there on as undone (`State.Doubt`). A host whose VMs or addresses changed in them withholds its VMs until the hold ends, since its own record of those versions may be of other changes.

**Tests.** `TestARestoreVouchesForNoVersionThatMayHaveBeenOverruled`, `TestAHostWhoseAddressesChangedInADoubtedVersionMatchesNoMemo`.

**Cost.** A field in the manifest, which 0.3.0 ignores. A follower may not have heard of the last commit, so `wait` may refuse a last change that did survive, and its host may withhold for no need.

**Limits.** A file that 0.3.0 salvaged names no such version. Salvage the disk again.
