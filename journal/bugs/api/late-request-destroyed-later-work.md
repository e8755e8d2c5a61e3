# A request that its client had given up destroyed later work

Found by a test of 9538fb6a that paused one controller of three during an import.

**How it showed.** The import failed, and was run again through another controller. The guest ran and was stopped. The first controller woke and committed the old import, which deleted the disk with the guest's writes.

**Cause.** The edit named the VM and its host, but not what it was meant to replace. The same held for any request that waits in a paused controller: a restore, a reset, a recovery, a TTL, a deletion by name, and the naming of the repository.

**Fix.** An upload names the disk and the boot that its plan saw, and the client names the VM's etag, for a request that is held up before its plan. The other requests are [refused if their target is newer than their date](../../decisions/late-requests.md).

**Cost.** One more attempt when another client has changed the target since this one's last answer. An import fails if its VM is started or stopped during the upload.

**Tests.** `TestALateRequestDestroysNoLaterWork`, `TestALateRequestSparesALaterSnapshotTenantAndRepository`, `TestAnImportIsRefusedIfItsVMHasRunMeanwhile` and `TestAClientThatStillWaitsIsNotStoppedByItsOldDate`.
