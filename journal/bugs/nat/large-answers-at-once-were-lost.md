# Two large answers that reached a masqueraded VM at once were lost

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of the packet path.

**How it showed.** Two servers answered with 65,000 bytes at the same moment, and 4 or 5 of 400 answers arrived. `vm drops` showed nothing.

**Cause.** Each piece [waits in its VM's ring](piece-went-to-another-tenant.md) until the answer is whole. The host cuts a fragment of 1,500 bytes in two for the gate's MTU, so the ring of 128 held one and a half such answers.

**Fix.** The ring has 256 places. The new half lies after the records, so the rooms of 0.3.0 are still taken over as they are. A piece that is overwritten while it waits for a whole datagram counts as [`bad_fragment`](../filter/lost-fragment-showed-flow-limit.md).

**Tests.** `TestTwoOfTheLargestAnswersArriveAtOnce`, `TestPiecesThatTheRingLosesAreCounted` and `TestARoomOfRelease030TakesLargeAnswers`.

**Cost.** 256 KiB for each VM, and each fragment searches twice as many places.

**Rejected, on paper.** A larger MTU on the gate: the VM's port would refuse the pieces. To send pieces on before the answer is whole: they may be another tenant's.

**Left.** Answers that overlap by more than about 180 KB are still lost, as `TestKnownThreeOfTheLargestAnswersAtOnceAreLost` shows. 0.3.0 had the host's queue of 4 MB, which all tenants shared.
A longer ring would cost every fragment more. A VM that has run since 0.3.0 has half of that until it reboots, since a room cannot grow.
