# One fast clock of two ended rules and tokens

Found by a model tester of the core, with the case `one-clock-of-two-ends-rules`. 0.4.0 has the same code. Tokens are fixed, and so are most rules.

**How it showed.** A second controller joined, and its clock went two hours ahead. Every timed rule, and each token that was shown, ended for good.

**Cause.** Of an even number of clocks, the agreed time is the later of the middle two. That is the right time to deny by, but it also deleted.

**Fix.** The later time still denies, and no longer deletes.

- A token that only half of the clocks call expired gets a 503. It is deleted once most clocks have passed its end, or the steady one has.
- Hosts now end rules by the later time, where they took the earlier. They already load again if a clock turns out to have been wrong. This also ends rules on time in an outage of two voters of which one is slow.
- The leader spares each group in which no rule has been given an end since the last setting which most clocks showed. Its rules go on by that setting, so none is listed for longer than if no clock had stepped.

**Tried, and undone.** Each voter remembered the time that it last followed, and took the nearer of the middle two. A model tester of the clocks showed that two voters then kept two times. A failover deleted rules and tokens (`two-voters-split-time`), or let an expired rule pass packets (`split-time-keeps-expired-rule`). A restart also brought the first bug back (`two-voters-restart-ends-rules`).

**What else failed.** We first spared only what was surely committed within the setting, which leaves out its last 4 s. The tester's case still lost its rule. So a version now counts too if it was seen just as the setting showed its date.

| rejected, on paper | why |
| --- | --- |
| Take the earlier of the two | One slow clock would keep expired rules in force. |
| Log every end by the earlier, and let hosts deny | A rule that the fast clock dated would end, and come back for hours when that clock was mended. |

**Cost.** A spared rule passes nothing while the clock is fast. The hosts that ended one load their tables again afterwards. A block that ends later than a spared rule of its tenant waits for that rule.

[A later fix](short-rule-took-long-rules.md) spares more groups.

**What is left.** A group in which a rule is given an end while the clock is fast still loses its timed rules, since a rule's end does not say which clock dated it. So do all groups under a leader that has rebooted since the clocks agreed, or never saw them agree. That leader cannot tell a fast clock from a slow one.

**Tests.** `TestOneFastClockOfTwoDeletesNoToken`, `TestARuleKeepsItsLifeWhenHalfOfTheClocksLeap`, `TestNoRuleIsSparedThatMayHaveEnded` and `TestHostsEndRulesByTheLaterOfTwoVoters`. `TestKnownOneFastClockOfTwoEndsTheRulesOfAGroupThatGetsATimedOne` shows what is left.
