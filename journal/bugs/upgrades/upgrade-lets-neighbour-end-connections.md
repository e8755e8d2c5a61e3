# A neighbour's new connections ended old ones during the upgrade

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](../nat/next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** One tenant had 3,000 idle connections. Another connected to the same server while the agent was upgraded, and up to seven of them died. No data crossed.

**Cause.** The gate gave a SYN a port at once, perhaps that of an old flow which it had not yet been told of.

**Fix.** In the takeover's first round a SYN goes the old way too. Flows that begin that way get ports outside the gate's ranges, so that round finds all that could clash.

**Test.** `TestNoNewFlowTakesAnOldOnesPortInTheUpgrade`.

**Cost.** One more chain, which is empty after the takeover.

**Tried and failed.** `masquerade` with a range of ports: the library does not send the flag that makes Linux heed it. The rules choose the address themselves.
