# A rule that one fast clock of two dated outlives its term

Found by a model tester of the clocks, with the case `rule-dated-by-one-fast-clock-outlives-ttl`. [The cluster clock](../../decisions/cluster-clock.md) has closed it. By its reading 0.4.0 has it too.

**How it shows.** Of two voters, one has a clock that is two hours fast. A rule is added with `--ttl 15s`, and the clock is mended. The rule shows an end two hours away, and goes on passing packets.

**Cause.** The later of two clocks dates commands, and a rule ends by its date alone.

**Why it stays.** It was found on the day of the release, and no fix was tried. A token ends by the steady clock too, since it knows its life and the version that made it. A rule stores only its end, and hosts end it by that, so both would have to change.

**Test.** `TestKnownARuleThatOneFastClockOfTwoDatedOutlivesItsTerm`.
