# An operator's name failed in an outage once a VM was named beneath its zone

Found by reading [the fix that caused it](operators-names-hit-question-limit.md). No release had it.

**How it showed.** A tenant used `bucket.s3.corp.internal`, and then named a VM `vm.s3.corp`. In a later outage the bucket's name gave `SERVFAIL`. So did `s3.corp.internal` itself, even if it had just been used, as a model tester showed.

**Cause.** One fact, that no VM lay beneath `s3.corp`, stood for all those names. The new VM ended it, and the host did not know which names to ask for again.

**Fix.** A stem's entry now lists the names that VMs have there, by their digests, and each new name joins the list. So the entry outlasts them. A name that only has a VM beneath it goes to the operator's resolvers with no question.

**Tests.** `TestOneAnswerServesAllOfAStemThatNoVMHas`, `TestAnOperatorsNameWithAVMBeneathItOutlastsAnOutage` and `TestAHostFollowsItsNamesByTheOpsAlone`.

**Cost.** An answer and an entry take up to 1 KB more. Past 256 names of the tenant's beneath one stem the entry is dropped, and each name there counts as new again.
