# The client's watchdog spun during a long download

Found by a model tester's reading. Release 0.4.0 has it too.

**Cause.** The watchdog doubled its pause at each wake, with no limit. After 37 wakes that overflowed, and its timer then fired at once, for as long as the answer went on.

**Fix.** The pause grows no longer than the attempt's patience.

**Test.** `TestTheWatchdogOfALongAnswerNeverSpins`.
