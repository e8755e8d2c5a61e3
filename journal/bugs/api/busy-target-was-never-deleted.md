# A tenant's edits held off the deletion of its VM, and of itself

Found by a test of the [guard against late requests](../../decisions/late-requests.md), before its release.

**How it showed.** A tenant made 1,100 edits a second. An operator's `vm delete` and `tenant delete` with 0.6.0's command line failed with `outdated` when their time was up. The new command line passed only once an attempt fell between two edits.
The console also gave up a write in doubt at that refusal, though it says that nothing was applied.

**Cause.** Any edit since a request's date refused it, and the next date was as soon outdated.

**Fix.** Later edits do not count against a date that is at most 5 s old. The refusal notes its own time, so the next attempt's date is known to be young. The console takes a new date after a refusal that names a field.

**Cost.** A request that its client gave up can destroy what was done to the same VM or tenant within 5 s of its date. No format changes.

**Tests.** `TestNoStreamOfEditsHoldsOffADeletion`, `TestEvenAPromptRequestSparesALaterVMOrTenantOfTheName` and `TestAWriteActsOnce`.
