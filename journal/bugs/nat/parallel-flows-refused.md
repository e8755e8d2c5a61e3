# New flows were refused when two CPUs reused ports

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** About one query in 4,000 from four processes was refused as `flow_limit`.

**Cause.** Two CPUs chose the same longest idle port, and the loser gave up.

**Fix.** The loser goes on to the next group.

**Test.** `TestCPUsReusePortsTogether`.

**Cost.** None.

## A lock whose holder stood still

That test then failed once in CI. A build that counted failed locks showed 2 in 120 runs, and one of them refused a flow. A lock was tried 65,536 times, for about a millisecond, and the machine's hypervisor stops a CPU for longer than that.

It is now tried 8 million times, the most that the kernel allows. `TestANewFlowWaitsLongForALockWhoseHolderStandsStill` shows it. A CPU that waits does nothing else meanwhile, and one whose rival is stopped for a tenth of a second or more still refuses the flow.
