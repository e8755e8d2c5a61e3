# One fast clock of two ends rules and tokens

Open. Found by a model tester of the core, with the case `one-clock-of-two-ends-rules`. 0.4.0 has the same code.

**How it shows.** A second controller joins, and its clock goes two hours ahead. Every timed rule, and each token that is shown, ends for good.

**Cause.** Of an even number of clocks, the agreed time is the later of the middle two.

**Tried, and undone.** Each voter remembered the time that it last followed, and took the nearer of the middle two. A model tester of the clocks showed that two voters then kept two times. A failover deleted rules and tokens (`two-voters-split-time`), or let an expired rule pass packets (`split-time-keeps-expired-rule`). A restart also brought the first bug back (`two-voters-restart-ends-rules`). The first bug only denies, so it is the lesser.

**Rejected, on paper.** To take the earlier of the two. One slow clock would then keep expired rules in force.

**Test.** `TestKnownOneFastClockOfTwoMovesTheAgreedTime`.
