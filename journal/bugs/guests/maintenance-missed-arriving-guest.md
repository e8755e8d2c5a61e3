# `host maintenance` reported a host empty while a guest arrived on it

Found by a model tester of moves.

**How it showed.** The command came between a handover and the log's hearing of it. It succeeded, and the guest ran on the host.

**Cause.** A drain recalled the moves that were bound for its host, but did not wait for their verdicts.

**Fix.** It waits for each, and fails if the guest had arrived. Repeating it then moves that guest on.

**Test.** `TestADrainWaitsForAGuestThatMayBeArriving` in `state`.
