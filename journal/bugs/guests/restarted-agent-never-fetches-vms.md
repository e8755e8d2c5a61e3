# An agent that restarted without TCP never fetched its VMs

Found by a model tester of the core. Release 0.3.0 has it too.

**How it showed.** A host's TCP to the controllers was dropped, UDP passed, and its agent restarted. A VM that then died still showed as `running`, and `vm start` succeeded and did nothing.
That lasted until the host's profile next changed.

**Cause.** A new agent has no profile, and a datagram carries one only if it has changed. With no profile the agent did not count its VMs as lacking, so their lane had no work.
The lane of loads had, but is fetched only on a host that is cut off.

**Fix.** An agent with no profile lacks its VMs. Their lane's answer brings both.

**Test.** `TestAnAgentThatRestartsWithoutTCPFollowsItsVMs`, with TCP that hangs and TCP that is refused.

**Cost.** If a new agent's first load fails or takes over a second, it also pulls its VMs beside it, as any other agent does.
