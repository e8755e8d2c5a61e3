# `audit --follow` missed the deletion of a replaced VM

Found by a model tester.

**How it showed.** `audit --follow --vm web` showed one VM's creation and then its successor's, with no deletion between them.

**Cause.** Each poll, and each page, looked the name up again. Once another VM had it, the rest of the first one's entries were left out. Groups and tokens had the same fault.

**Fix.** A page gives the ids that its filter stood for, and the client asks by those from then on.

**Test.** `TestAFollowedNameStaysWithItsFirstHolder`.

**Cost.** A follower does not go on to the name's next holder. One that asks a controller of 0.3.0 behaves as before.

**The tenant's name had the same fault**, as a second model tester found: the path kept it. A page now gives the tenant's id too. The test is `TestAFollowerStaysWithTheFirstTenantOfAName`.
