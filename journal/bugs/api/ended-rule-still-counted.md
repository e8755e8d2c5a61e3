# A listed rule whose time had passed still counted

Found by a model tester of the tools of 0.4.0.

**How it showed.** A rule set with an ended and a live copy of one rule was refused, if their descriptions differed. An ended rule whose peer had been deleted refused a list or a file too.

**Cause.** Peers and descriptions were read before the ended entries were left out.

**Fix.** An ended entry has neither (revision rule `EndedRulesUnlisted`).

**Cost.** None.

**Test.** `TestAnEntryWhoseTimeHasPassedCountsForNothing`.
