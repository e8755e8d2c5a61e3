# One lost SYN makes `status` name a cut

**Found by** a model tester of the store. 0.3.0 has a milder form.

**How it showed.** With 1% of the packets between five controllers lost, a third of all calls said that one could not reach another. Every write succeeded.

**Cause.** A dial gave up after 1 s, just when Linux would repeat its SYN. A `status` makes 24 dials [since it tries every link](status-misses-cut-between-followers.md).

**Fix.** Within that second, another attempt to connect starts every 250 ms (`consensus/connect.go`). None of 100 calls failed at the same loss. A cut is named as soon as before.

**Test.** `TestADialTellsALostSYNFromACut` and `TestARollCallEndsThoughEverySYNIsLost`.

**Cost.** Four SYNs a second to a silent controller for each connection, where there was one.

**Not built.** Forty callers of `status` at once held a write for 0.95 s on five controllers. They could share a roll call that began after them, but would wait for the one before it.
Across a cut each takes 1 s, so the two would outlast the 2 s that `status` has, and the cut would go unnamed.
