# A host was not told that its census had ended

Found by a model tester of [the fix that caused it](restore-missed-disk-on-absent-host.md), before the release.

**How it showed.** A restore called a live move off, and the guest ran on. Its host kept the heir, so a later restore from a complete backup failed the VM.

**Cause.** `noteStore` ended the census with no new assignment. A host forgets no heir during a census, and one whose guests all ran heard nothing else.

**Fix.** The end of its census gives a host a new assignment.

**Test.** `TestAHostIsToldThatItsCensusHasEnded`.
