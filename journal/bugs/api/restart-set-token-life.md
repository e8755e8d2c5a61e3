# As a controller restarted, one clock set a token's life

The rest of [bug 9](../../bug-numbers.md). Found by a model tester of that fix.

**How it showed.** A token of 1 s, asked of a controller that was starting, worked for two days if that controller's clock or the leader's was two days ahead.

**Cause.** The controller that took the request fixed the token's end before it had heard all its peers. The leader dated the token's creation, so the difference passed for its life.

**Fix.** The command carries the life, and the end is counted from the date that the leader gives the command. So the deletion by the boot clock also comes after the life that was asked for.

**Test.** `TestATokensLifeCountsFromItsPlaceInTheLog`.

**Cost.** One field in the command. The rule holds once the controllers' upgrade is finished. A controller still judges tokens by fewer clocks until it has heard its peers, as [the first entry](one-clock-judged-tokens.md) says.
