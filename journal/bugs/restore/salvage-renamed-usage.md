# Salvage wrote to the survivor's disk

Found by a model tester of the operator's tools, who flipped a byte in a file of usage. Salvage renamed that file.

**Cause.** It opened usage as a running controller does, which sets damaged files aside and removes unfinished ones.

**Fix.** It opens usage read-only, and says which file the backup lacks. That costs nothing, and nothing failed on the way.

**Test.** `TestSalvageChangesNothingAndDatesTheState` now has both kinds of file.
