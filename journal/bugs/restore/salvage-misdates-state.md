# `restore` dates a salvaged state by when `salvage` ran

Found by a model tester of the operator's tools.

**How it showed.** `restore` said to repeat the revocations since a time that was later than all that the survivor had missed.

**Cause.** A backup was dated as it was written.

**Fix.** A salvaged one has the date of the last command that is known to be committed or, if a snapshot holds all, of its last record. `salvage` prints that and the version. A live backup is dated before its read.

**Tests.** `TestSalvageChangesNothingAndDatesTheState`.

**Cost.** None.
