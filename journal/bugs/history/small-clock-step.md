# A clock set back by under a minute falsifies the past

Found by a model tester of the fixes of the history. It came with the fix of [bug 65](../../bug-numbers.md).

**How it showed.** The clocks were 50 s fast for one change. What followed under right clocks was dated up to 50 s late, so `owner --at` named an address's former tenant, and `explain --at` allowed what had been revoked.

**Cause.** The history lifted each date to the last one, by up to a minute. That hid the crossing by which a time is known to be in doubt.

**Fix.** A record keeps the date that its leader gave it. Where dates cross the time asked about, the answer is `no_history`.

**Tests.** `TestAFastClockMovesNoLaterDate`. `TestATimeIsAnsweredOnlyInTheLogsOrder` now expects no answer between two leaders' crossed dates, where it expected a guess.

**Cost.** A step back of any size shows in the trail, as does a new leader whose clock is behind by more than the election took. Times within the step have to be asked by version.

**Not taken.** A smaller limit for the lift would give the same wrong answers for a shorter time.
