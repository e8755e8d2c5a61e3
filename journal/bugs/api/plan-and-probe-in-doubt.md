# A dry run said that a change may have been made

A lead from a model tester.

**How it showed.** With no quorum, `apply --dry-run` and `vm probe` said "the change may or may not have been made".

**Cause.** The client took every POST for a write.

**Fix.** It sends those two as reads, with no idempotency key.

**Test.** `TestAPlanOrAProbeIsNeverInDoubt`.

**Cost.** None.
