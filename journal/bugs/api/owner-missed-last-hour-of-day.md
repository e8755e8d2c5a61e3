# A search of a day missed its last hour where the clocks change at midnight

Found by a model tester of the manual.

**How it showed.** In Santiago, `palisade owner ADDRESS:PORT --at 2026-09-06` searched from 23:00 on the day before until 23:00.

**Cause.** It took the day's start for 00:00, which that day lacks, and added a day. `usage` had its own code for this, which was right.

**Fix.** Both use that code.

**Test.** `TestDaysTileInEveryZone`.
