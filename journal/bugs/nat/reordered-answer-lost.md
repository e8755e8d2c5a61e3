# A masqueraded answer whose fragments came out of order was lost

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

Found by model testers of the packet path. Partly fixed.

**How it showed.** In two ways. The server had used the same IP identifier for another VM within 2 s. Or the outside had filled the host's queue of fragments.

**Cause.** Only a datagram's first piece has a port. The rules send later pieces after it for 2 s, even once the datagram is whole. A piece that comes before its first must wait in the host's queue.

**Fix.** Once the last piece has come, the rules follow that first piece for only 100 ms more.

**Test.** `TestAnAnswerOutOfOrderFollowsNoFinishedDatagram`.

**Cost.** One more rule for fragments. A middle piece that comes over 100 ms after the last is lost.

**Left.** An identifier that comes again within those 100 ms: `TestKnownASwappedAnswerIsLostJustAfterAnotherWithItsIdentifier`. The rules cannot count, so to them an early piece of the next datagram is a straggler of the last.
With no wait, a middle piece that comes after the last is lost instead. To send every answer through the host's queue would end both, but [lets one tenant starve the rest](piece-went-to-another-tenant.md).

And the full queue: `TestKnownAnAnswerOutOfOrderIsLostWhileTheHostsQueueIsFull`.
No fix of that is whole. A piece that comes early says nothing of whose it is, so it cannot be charged to a VM, and whoever can send from the peer's address can fill any store of bounded size with pieces that look the same.
Linux's own masquerading, and so 0.3.0, loses every fragmented answer then. A floating address names its VM in each piece.

**Rejected, on paper.** A ring in the gate that drops its oldest piece would take a faster flood to defeat. But the host's own early pieces would land there too, and it has no way to give them back.
