# `audit` left out what a change did

**Found by** a model tester of the clients. 0.3.0 has both.

**How it showed.** With `--group` and `--vm`, a change that touched the two apart printed nothing, though `--last` counted it. A VM that was created and stopped in one change read as if it ran.

**Cause.** Entries were chosen by each filter, and their details by all at once. A new VM's record has no verbs.

**Fix.** An entry with no detail about all the filters is left out of the page. A new VM that is stopped gets the line of a stop, in stored history too.

**Tests.** `TestTheTrailOfAMembershipLeavesOutAChangeThatTouchedItsEndsApart` and `TestTheTrailShowsThatANewVMWasStopped`.

**Cost.** With several filters, each entry is worded twice, and a page may be empty though more follow.

**What failed.** Showing the details about each filter. `--last 1` then gave an unrelated change, and not the membership's.
Then entries that were left out ended no page, so a model tester of the clients got 503 for good behind many large ones. `TestEntriesThatAreLeftOutEndAPage` shows that.
