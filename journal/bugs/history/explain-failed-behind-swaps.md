# `explain --at` failed for good behind many swaps of a list

Found by a test of the limits, on the real programs.

**How it showed.** After 1,100 swaps of a list of 50,000 entries, every question about an earlier version ran out of its 2 s.

**Cause.** `Past.Entries` read every later change of the list.

**Fix.** A record now and then has all the entries that the list had, drawn as for a group's rules, and the search stops at the first. Records of 0.6.0 have none, so a question about a version behind many of those still reads them all.

**Test.** `TestAListsPastIsFoundWithoutReadingAllItsLaterSwaps` in `history`.

**Cost.** A quarter more history for changes of lists.
