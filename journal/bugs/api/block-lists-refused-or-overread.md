# Plain lists of blocks were refused, and some columns were ignored

Found by a tester who tried to break the new reader of lists.

**How it showed.** `192.0.2.1,scanned port 22` and a column of epoch times were refused. A column `valid to` or `end date` became a description, so the block was permanent. A row that said `allow` was blocked, and so was the address under `reported by` if the one under `ip` was a name.

**Cause.** Any port or number counted as a part of the block, while those headings and words were not known.

**Fix.** A report of what an address did is a description, unless it also has a word such as `only`. So is a number that has an epoch time's size. The other three are refused by their line.

**Cost.** Lists that 0.4.0 misread in those ways must be edited.

**Test.** `TestAFileIsReadWholeOrRefused`. The console refused a comment with a tab, which `TestAFormDropsNoWord` now pastes.
