# One unreadable manifest trapped every disk of its host

Found by a model tester of guests, which injected `EIO`.

**How it showed.** While one `disk.json` gave errors, no disk of that host could be booted, moved, exported or saved. Tenants read the file's path, which named another tenant's VM.

**Cause.** The first folder's error ended the listing of the store, and the error's text became each VM's reason.

**Fix.** The layer's own mark says which disk such a folder is. That disk is unusable until its manifest can be read, and the manifest is never replaced. Only the operator is told a path.

A folder of which more cannot be read was [mended later](unread-folder-trapped-host.md).

**Test.** `TestAManifestThatCannotBeReadCostsOnlyItsOwnDisk`.
