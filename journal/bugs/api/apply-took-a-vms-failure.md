# Applying an unchanged policy failed for an earlier VM

Found by a model tester that checked a record of clients' requests.

**How it showed.** After a create had failed with `vm_failed`, each `apply` of the tenant's own export failed with that error too.

**Cause.** An apply with nothing to change answered with the policy's last version. That was the create's, so the wait took on its VM.

**Fix.** That shortcut is taken only if the version asks nothing of any VM. Otherwise the apply commits a change with no effect, and has a version of its own.

**Cost.** One entry in the log for such an apply.

**Test.** `TestAnUnchangedPolicyIsAppliedThoughAVMHasFailed`.
