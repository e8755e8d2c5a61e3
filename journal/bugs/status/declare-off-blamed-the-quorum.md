# `declare-off` blamed the quorum just after an election

Found by a test's failure in CI.

**How it showed.** A lone controller that had just started said that it could not reach a majority.

**Cause.** A leader listens for 3.4 s before it calls a host silent, and the request gave it 2 s.

**Fix.** A host that has been heard is refused however short the listening was, and otherwise the answer gives the true reason. Waiting longer failed, since clients give an attempt 2.5 s.

**Test.** `TestAHostThatAsksInVainAfterARestoreCannotBeDeclaredOff` in `cmd/palisade`. It failed once more since it asked before the controller had opened its API, and now waits for that.
