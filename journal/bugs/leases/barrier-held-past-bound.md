# A barrier was held past 5.5 s

[Bug 80](../../bug-numbers.md). Both forms were known from the simulation.

**How it showed.** A host that could not pull an update held a barrier for 9 s. And a slow host held one for longer than 5.5 s if the witnesses had just changed.

**Cause.** Witnesses vouched for a host that was pulling until its fence, and the wait counted from their last vouch.
A retired panel was taken to have vouched until the host's acknowledgement of the next one arrived.

**Fix.**

- A replica tells a witness that it has settled the request of a host that holds a barrier, so the witness does not vouch. The leader's heartbeat suspends that while it would not fence
  on time: when many hosts are late, or the witnesses have been out of reach. Fewer vouches cannot end a wait early.
- The leader keeps the seats of the panel that was retired last. Most of them sit on the next, and their acknowledgement of a fence covers every vouch of theirs. The earlier of the two bounds counts.
  The lease model already allowed either.
- To spread the panel over new racks, the leader unseats one witness at a time. It used to replace four at once, which left too few to acknowledge for the old panel.

**Tests.** `TestAHostThatCannotPullHoldsABarrierNoLonger`, `TestHostsThatAllPullSlowlyKeepTheirLeases`, `TestAChangeOfWitnessesAddsToNoWait` and `TestSpreadingThePanelUnseatsOneWitnessAtATime`.
The first replaces a test of the same fault that allowed 9.5 s.

**Cost.** A lone host that needs over 4 s to pull what a barrier waits for goes dark when its lease ends, and not 4 s later. The bound cannot be kept otherwise. Spreading a panel can take four changes.

**What was left** is mended in [patience.md](../../decisions/patience.md#replacing-witnesses). Three witnesses still lose their seats at once if all three were silent for a lease. They acknowledge no fence when they return, so for the next 5 s the wait for a slow host counts from its acknowledgement of the new panel.
`TestKnownUnseatingMostWitnessesHoldsABarrierPastTheBound` shows that, with a panel that the test names. To keep them seated would leave the fleet with no witnesses if they never return.
