# A flush while the agent was away let private addresses out

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

What was left of [bug 18](private-address-left-host.md). Found by a model tester of masquerading.

**How it showed.** With the agent stopped, `nft flush ruleset` had VMs' packets leave with their private addresses until the lease ended.

**Cause.** Only the host's rules change the address, and the table that a flush spares ends with the agent. The gate could not tell that both were gone.

**Fix.** The gate hands such a frame over as a broadcast, which Linux does not forward. A rule in each table makes it the host's.

**Test.** `TestNoPrivateAddressLeavesWhileTheRulesAreGone`.

**Cost.** One more rule in each table for each packet that is not the tunnel's.

**Left.** A packet that is between two of the host's hooks at the instant of the flush can still leave, for the peer that it was allowed to reach: `TestKnownAPacketInsideTheHostAtAFlushKeepsItsVMsAddress`.
That showed in 5 of 8 flushes, behind a firewall of 2,000 rules. Linux tests the frame's type before it picks the uplink, and the address can be written only after, so they are two steps and a flush can come between.
After it only a hook on each uplink could stop the packet. To spoil the header in the first step and mend it in the second would still put it on the wire, and in the host's errors.

And masqueraded flows stop until an agent starts, as the manual says: `TestKnownAFlushWhileTheAgentIsAwayStopsMasquerading`.
Their answers go to the host, which resets connections. These ways to keep them were rejected on paper:

- A table that outlasts its owner needs Linux 6.9, and a flush spares it only while it has one.
- The owner's socket could outlive the agent in another process. That is a second daemon, and systemd's store of descriptors does not outlast a stop.
- The gate could write the address itself, but answers need a hook on each uplink, [which was rejected](next-owner-inherited-nat.md).
