# The console said that a lift ended all blocking of an address

Found by a model tester of the clients, as a lead.

**How it showed.** The review of a lift was headed "Stops blocking", though another set had the same block. Only the hint below it said that a block might still deny the flow.

**Cause.** A preview lists the blocks that go, and not the addresses that become free.

**Fix.** The heading is "Lifts a block of".

**Test.** `TestAPolicyEditIsShownFirstAndOverwritesNobody`.
