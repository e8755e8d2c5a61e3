# `--to 'Jan 9'` left that day out

Found by a model tester of the command line.

**How it showed.** The report ended at the midnight before, with no error.

**Cause.** Two parsers read days. One knew more spellings, and its word that the text had no time of day was ignored.

**Fix.** Any text with no time of day means the whole day, also for `audit --until`.

**Test.** `TestEverySpellingOfADayMeansAllOfIt` in `cli`.
