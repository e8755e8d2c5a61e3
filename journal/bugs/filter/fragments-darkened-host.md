# One VM's fragments took its host dark

[Bug 44](../../bug-numbers.md). Found by a model tester of the packet path.

**How it showed.** A VM's own shaper cut the ends off its large datagrams. Its neighbours' large datagrams were then lost, and the next large update cost the host its lease.

**Cause.** Tracking put masqueraded fragments together in the host's one queue, which updates need too. A lost update was only ever sent again as a datagram.

**Fix.**
- [Masquerading tracks nothing](../nat/next-owner-inherited-nat.md). A piece for the outside waits in its VM's own ring until the datagram is whole.
- An answer's pieces go to the VM's ring one by one, if the first comes first and has a checksum. Otherwise only the host's queue can tell whose they are.
- Anyone outside can fill that queue, so no lease rests on it. A host that has had no grant that it could use for 1.5 s asks for an answer in one packet, and pulls what does not fit.

**Tried and failed.** To send pieces on as they came, as floating addresses did, only moved the heap to the receiver's queue, where it cost the neighbour just as much.

**Tests.** `TestAVMsFragmentsWaitInNoQueueButItsOwn`, and `TestAHostThatGetsNoFragmentsKeepsItsLease` in the simulation.

**Cost.** A request has the new field `Small`. While a host gets no fragments, a change of over 1.2 KB waits about 2 s for it. A host that is late for any other reason pulls sooner than it did.

**Left.** While the host's queue is full, a masqueraded answer whose fragments come out of order, or that is fragmented UDP with no checksum, is lost.
