# A host whose uplink is a bridge dropped every masqueraded answer

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [a fix of a checksum](masquerading-leftovers.md), never released. Found by a model tester of the packet path.

**How it showed.** With `br_netfilter` loaded, as Docker does, no masqueraded flow was answered.

**Cause.** The alias leaves the header's checksum wrong until the gate. A bridge runs the rules before the host checks it.

**Fix.** What comes by a bridge gets a right one.

**Test.** `TestAnswersComeBackThroughABridge`, which needs `br_netfilter`.

**Cost.** On a bridge, the host's own error about an answer again quotes a header with a stale checksum.
