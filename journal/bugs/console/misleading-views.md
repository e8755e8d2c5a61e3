# The console hid facts, and offered what would be refused

Found by a trial of the console of 0.6.0 in Chromium.

**How it showed.** A host in maintenance showed only as cordoned, and Uncordon ended that without a word. The list of VMs had neither ends nor protection. A quarantine's dialog named no tenant. A suspended tenant's VMs offered Start, and a token that is limited to groups was offered Rename. One that is limited to tasks got errors on each VM's page. A used link ended the tab's good session. After a refused account and a reload, the provider was not asked for another.

**Cause.** The views had not followed the features that were added after them. A link ended the old session before it was tried, and a refusal was remembered only in the page.

**Fix.** Each is shown or withheld as the API has it. A link ends the old sign-in only once it has worked. A refusal is noted in `localStorage` until a sign-in succeeds.

**Cost.** None.

**Test.** `TestAnOperatorIsToldWhoseVMItIsAndWhatHoldsItBack`, `TestALimitedTokenIsOfferedOnlyWhatItMayDo`, `TestAPersonSignsInAtARealProvider`, and the test of sign-in links in `actions_test.go`.
