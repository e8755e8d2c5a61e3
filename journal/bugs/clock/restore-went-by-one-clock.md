# A restore went by one machine's clock

Found in review, before its release. The assumption about clocks had been widened to cover it.

**How it showed.** A backup was restored on a machine whose clock was two days fast. A block of one hour was lifted for good. A slow clock revived tokens and rules instead.

**Cause.** A restore leaves one voter and no witness, so that voter was "most clocks". It gave the time since the backup, and could then set the date.

**Fix.** The clock stays stopped until two clocks agree, or the operator gives the date. [The decision](../../decisions/cluster-clock.md#a-restore) has the options.

**Cost.** On a machine that has rebooted or is new, the operator runs one more command, or waits for the hosts to rejoin.

**Tests.** `TestNoOneClockEndsOrRevivesAnythingAfterARestore`, `TestOneWrongSteadyClockDecidesNoRestore`, and the mutants `clock-restore-trusts-one` and `clock-restore-sets-date`.
