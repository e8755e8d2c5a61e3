# With no refresh, an interrupted apply's membership stayed

Caused by [the fix that made updates ask only for what changed](terraform-update-undid-revocation.md), and found by a model tester of that fix.

**How it showed.** An apply that added a VM to a group was interrupted. An apply of other groups with `-refresh=false` succeeded, and left the VM in that one.

**Cause.** A failed update kept the old state, and the next removed only the groups that it listed.

**Fix.** A failed update notes the groups that it may have joined or left, in `unsettled_group_ids`. The next update asks for each as the configuration has it. A refresh clears the note.

**Test.** `TestAnUpdateWithNoRefreshSettlesWhatAnInterruptedOneAskedFor`.

**Cost.** One computed attribute. What a killed run did, and a failed update's other attributes, are found only by a refresh.

**Rejected.** Noting the union in `group_ids`: an addition that had not been committed would then never be asked for again.
