# `owner` said that nobody had an address that was in use during a restore's review

Found by a model tester of backup and restore.

**How it showed.** A VM took a floating address after the backup, and sent from it through the review. `owner` said that no VM had it then.

**Cause.** It took the restored state as true from the restore on. But hosts serve what came after the backup until they rejoin.

**Fix.** The operators' entry of a restore now waits for the end of its hold, so the history has that time. `owner` names a gap for any period that overlaps a hold, and never says "no VM" there. For a restore under an earlier release it goes by a tenant's entry, which has always waited.

**Test.** `TestWhoHadAnAddressDuringARestoresHoldIsNotKnown`.

**Cost.** It needs the rule `PastKnowsRollouts`.
