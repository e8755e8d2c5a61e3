# Daily reports lost or doubled an hour where clocks change at midnight

Found by a model tester of the command line.

**How it showed.** In Santiago an hour was in no day's report, and in Cairo one was in two.

**Cause.** Such a day has no 00:00, so Go gave 23:00 or 01:00, and the day's end was counted on from that.

**Fix.** Days are counted on a calendar with no zone, and both ends are the first instant of a date.

**Test.** `TestDaysTileInEveryZone` in `cli`.
