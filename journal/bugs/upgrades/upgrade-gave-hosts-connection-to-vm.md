# The upgrade handed the host's own connections to a VM

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](../nat/next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** After the upgrade from 0.3.0, a server's data on 96 of 600 connections from the host's second address arrived in a VM.

**Cause.** Under 0.3.0 they could share ports with a VM's connections, since the addresses differed. The set `listed` has no local address.

**Fix.** Before it adopts flows, the takeover puts each such tracked connection, with its address, in the set `beside`. Those are never steered, and both ends keep their connections.

**Test.** `TestTheUpgradeLeavesTheHostItsConnectionFromAnotherAddress`.

**Cost.** One more lookup for a listed connection's packets. The entries stay until the host reboots.

**Left.** A flush while the agent is away loses the set. A connection that the host did not track at the upgrade is not in it.
