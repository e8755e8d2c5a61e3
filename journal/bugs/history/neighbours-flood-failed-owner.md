# One tenant's flood made `owner` fail for another's address

Found by a model tester of the trail and of `owner`.

**How it showed.** Once a tenant had lost its oldest entries, `owner ADDRESS:PORT` gave `no_history` and no holder, if the address was free for a part of the period.

**Cause.** The history cannot vouch for "nobody" across any tenant's gap. That error of one moment failed the whole period.

**Fix.** The answer has the holders that are known, and a gap for the rest.

**Test.** `TestAnswersNameTheGapThatAFloodHasLeft`.
