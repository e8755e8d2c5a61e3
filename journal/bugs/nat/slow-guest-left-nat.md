# A slow guest left its flows to its address's next owner

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

Found by a model tester of the operator's tools. It is a further way to [bug 6](../../bug-numbers.md).

**How it showed.** A deleted guest's QEMU took 8 s to end. Another tenant's guest got the address on that host meanwhile, and went on receiving an outside server's answers to the first.

**Cause.** Masqueraded flows named an address, and were swept only when no port had it.

**Fix.** That of [bug 6](next-owner-inherited-nat.md): a mapping names its VM, so nothing depends on when the old port goes.

**Test.** `TestAnAddressesNextOwnerGetsNoMasqueradedFlow` in `kernel`, in which the old VM keeps its port.

**Cost.** None beyond that fix's.
