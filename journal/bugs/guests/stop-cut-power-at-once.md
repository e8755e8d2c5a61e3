# After a restore undid a stop, the next stop cut the power at once

Superseded by [power](../../decisions/power.md).

Found by a model tester of the fixes for [bugs 26 to 29](../../bug-numbers.md), which caused it.

**How it showed.** A restore called off a stop that the guest had not obeyed. Its next stop, a minute later, cut the power in 0.1 s.

**Cause.** The deadline and the mark `stopping` were cleared only when the guest ended, and a stop can now be called off.

**Fix.** Each stop sets its own deadline. The mark lapses with the deadline, so a later crash is a crash. Until then it stays, since the guest may yet obey the button.

**Test.** `TestAStopThatIsCalledOffLeavesNoTrace` in `qemu`.

**Cost.** A start or reboot that follows a stop which the guest ignores begins the 60 s again.
