# `audit --vm` named no gap for a VM whose entries were all lost

Found by a model tester of the trail and of `owner`.

**How it showed.** It said that there is no such VM, as it does of a mistyped name. So did `--group`.

**Cause.** The name was looked up, and refused, before the gaps were.

**Fix.** The refusal says so if a part of the tenant's history is missing. Its code stays `not_found`, since every old tenant has such a part.

**Test.** `TestAnswersNameTheGapThatAFloodHasLeft`.
