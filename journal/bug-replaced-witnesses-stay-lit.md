# Revoked witnesses stay lit if their names are enrolled again first

Still open. Found by a model tester of the fixes of bugs 3 and 5.

**How it showed.** Three witnesses were briefly cut off, revoked, and replaced by spares under their names. The old machines passed revoked traffic 45 s later, and the revocation was not confirmed.

**Cause.** Enrolling forgets the revoked key, so the old machine is never told, and goes on vouching.

**Fix.** None yet. The state would have to keep a revoked key for as long as it has a seat.

**Test.** `known-issues/operator/replaced-witnesses-stay-lit.py`, which is expected to fail.
