# A restart handed the host's own tunnel to a VM

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** After an agent's restart, a peer's ESP packets for the host went to a VM that had sent to that peer.

**Cause.** The spare table ends with the agent, and came back with no record of the host's flows. Either table steers by itself.

**Fix.** A table gets the other's record of the host's flows before it gets its rules.

**Test.** `TestTheHostKeepsItsTunnelThroughARestart`.

**Cost.** Both sets are read twice for a new table. [Large ones are copied later](copy-of-sets-held-up-agent.md).

**Left.** A flush while the agent is away loses both, until the host next sends to the peer.
