# A leap of the clocks ends an address's rest

Open. Found by a model tester of the clocks, with the case `step-ends-floating-rest`.

**How it shows.** A floating address is released while most clocks are two hours slow. They are mended, and another tenant takes it seconds later.

**Cause.** `restLeft` subtracts two times of day. NAT addresses, and all addresses after a restore, rest by it too.

**A design, not yet built.** As the leader stamps a command, it adds how far the agreed time is ahead of the earliest setting that held within the last rest, and the dates that such settings showed. `restLeft` takes that leap off for uses with those dates. This needs no new state, and old logs replay as before. It does need a new form of logged command, since `Stamp` rewrites only `At`.

**Rejected, on paper.** To log the leap as a command of its own. A take could be logged between the step and that command.

**Test.** `TestKnownALeapOfTheClocksEndsARest`.
