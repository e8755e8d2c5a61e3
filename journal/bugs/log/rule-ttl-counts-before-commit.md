# A rule's ttl counts from before its commit

Found by a model's review of [the same bug in blocks](block-ttl-counted-before-commit.md). It is open.

**How it shows.** A rule of 20 s that waits 15 s for a quorum ends 5 s after its commit. The end that it shows is the true one.

**Cause.** The leader dates a command when it appends it.

**Why the fix for blocks does not serve.** That counts from the first later command, whose date is only an upper bound on the commit. If a rule of an hour commits at once, and the controllers then stop for half an hour, it would pass packets for an hour and a half. The promise allows 86 s beyond the hour.

**Why no fix is whole.** Take three voters. The leader A appends a rule at time 0, and B stores it. At time T, B and C elect B, and A is dead.

1. In one run A heard from B, committed at once, and died. The rule must pass nothing after its life, plus 10 s and 2.1%.
2. In the other B's answer was lost, so the rule commits at T. It must last until T plus its life.

B, C and every host have seen the same in both runs. Once T exceeds the allowance, whatever end they choose is wrong in one. The earlier end only denies, so it stays. The allowance cannot be lent either, since hosts need it for the age of their clock's mark, and for a dead agent's lease.

**What could narrow it.** If the leader that dated the rule survives, and no other has led since, it knows a lower bound on the commit, and could log an extension. That is a grant, which moves an end that clients may have been told. It has not been built.

**Tests.** `TestKnownARulesLifeCountsFromBeforeItsCommit` shows the bug. `TestAnOutageJustAfterItsCommitLengthensNoRule` gives the state the same kind of log, and guards the bound.
