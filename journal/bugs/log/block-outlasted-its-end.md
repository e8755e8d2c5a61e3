# A block outlasted its end by its whole life

A known gap of 0.4.0, shown by a model tester of access with the case `block-outlasts-its-end`.

**How it showed.** The controller's machine was off when a block of 40 s ended. After the reboot the block stayed for 40 s more.

**Cause.** A reboot starts the steady clock afresh, and the time of day alone may not lift a block.

**Fix.** Every request for a lease already carries its host's steady clock. The controller saves how far its own was ahead of 256 of those, and after a reboot the first that it hears again tells how long it was off.
If the time of day agrees, the count goes on as if there had been no reboot. If it disagrees for 10 s, the host's figure counts, less 1%. A clock that is wrong after a boot then no longer shortens a block either.

**Rejected, on paper.** To trust the time of day once most controllers or hosts agree on it. They usually share its source.

**Cost.** Up to 16 KB more in `clock.json`, which is now also written when the clock steps.

**Left.** If those hosts have all rebooted too, or the folder is new, nothing but the time of day has run. The block then stays as before, since it may never be lifted early.

**Test.** `TestAHostsClockTellsHowLongTheControllerWasOff`.
