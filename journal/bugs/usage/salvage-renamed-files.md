# `controller salvage` renamed damaged files of usage

Found by a model tester of the operator's tools.

**How it showed.** It is promised to change nothing, and it set such a file aside.

**Cause.** It opened the store as a running controller does.

**Fix.** `usage.Salvage` only reads.

**Test.** `TestABackupMendsOrNamesWhatItCannotRead` in `usage`.
