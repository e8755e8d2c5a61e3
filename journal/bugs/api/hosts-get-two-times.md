# Hosts get two times if two clocks of four are fast

Found by a model tester of [the fix for one fast clock of two](one-clock-of-two-ended-rules.md), with the case `four-voters-hosts-disagree`. It came with that fix, and [the cluster clock](../../decisions/cluster-clock.md) has closed it.

**How it shows.** Two of four voters' clocks are fast, another voter is down, and a non-voter restarts. Its hosts pass a timed rule that the others deny. They are right by the true time.

**Cause.** Hosts get the later half's time only from a controller that has heard every voter. Until then they get the time that most clocks have reached.

**Why it stays.** No fix was tried. To take the later time from fewer clocks would let one fast clock of three deny, and to undo the first fix would bring back the loss of rules.

**Test.** `TestKnownHostsGetTwoTimesIfTwoClocksOfFourAreFast`.
