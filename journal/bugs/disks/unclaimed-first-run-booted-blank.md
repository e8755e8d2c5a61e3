# A guest that was placed with no claim booted blank

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of operators' tasks. It is a remainder of [bug 29](../../bug-numbers.md).

**How it showed.** A guest was created while its host's agent restarted from 0.3.0 into 0.3.1. It stored data, and then its folder went missing. The agent booted a blank disk and reported it running.

**Cause.** Such a guest needs no claim, and only a claim marked the host's assignments as changed. So the agent's spec went on saying that the guest had no disk yet.

**Fix.** The host is reassigned at any guest's first run, once the state is revised. The revision itself reassigns each host whose guests ran before it. Until then, an agent that was upgraded early is not told of a first run, since a log of 0.3.0 must replay to the same state.

**Test.** `TestAHostIsToldThatAGuestWithNoClaimHasADisk` and `TestAHostIsToldOfAnEarlierFirstRunAtTheRevision` in `state`.

**Cost.** One more pull of a host's VMs for each such guest, and one at the revision.
