# Some times were guessed

Found by reading the readers of times, while writing `FuzzTimestamp` and `FuzzParseBlock`.

**How it showed.** A local time in the hour that clocks repeat or skip was taken for one of its two meanings, so `owner` or `explain --at` could answer for the wrong hour. `Feb 29` with no year became 1 March. An `until` late in the year 9999 was accepted, and could not be written again.

**Cause.** Go's `time` normalises such values, and gives no error.

**Fix.** Each is refused, with the offsets or the year to add. The console did so already.

**Cost.** None.

**Test.** `TestNoTimeIsGuessed`, and the seeds of those two fuzz tests.
