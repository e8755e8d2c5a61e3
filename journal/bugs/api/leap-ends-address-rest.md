# A leap of the clocks ended an address's rest

Found by a model tester of the clocks, with the case `step-ends-floating-rest`.

**How it showed.** A floating address was released while most clocks were two hours slow. They were mended, and another tenant took it seconds later.

**Cause.** `restLeft` subtracts two times of day. NAT addresses, those of removed pools, and all addresses after a restore rest by it too.

**Fix.** The leader stamps each command with its steady clock, and with a name for that clock which lasts until its machine reboots. Before a command applies, the state compares its stamp with the last one, and moves every rest's date by the time that the steady clock does not vouch for. So no take can come between a step and its correction, and a new leader needs to have seen nothing. A backward step no longer prolongs a rest either.

No time counts between the stamps of two different clocks. To bound that loss, an idle leader logs a `RestTick` each minute while any address rests. Old logs have no such stamps, and replay as before.

**Cost.** A logged command has about 14 more bytes. A change of leader, or its reboot, prolongs a rest by the time without a leader and up to a minute more.

**What it cannot see.** Release 0.4.0 logged no steady clock, so the dates of its rests are trusted as they stand at the upgrade.

**Rejected, on paper.**

- To log the leap as a command of its own. A take could be logged between the step and that command.
- To stamp the leap that the leader has seen within the last rest. That needs no new state, but a leader that was down or had yet to join has seen none.

**Tests.** `TestALeapOfTheClockEndsNoRest`, `TestNoStepOfTheClocksChangesARest`, `TestTheFirstCommandAfterALeapFindsTheAddressResting`, `TestSmallStepsOfTheClocksAddUp` and `TestTicksEndWithTheLastRest`.
