# A deleted VM's streams went to another tenant

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** A server went on sending to a deleted VM's ports. Another tenant's new flows to that server drew some of them, and got the streams.

**Cause.** A mapping's port was free as soon as the mapping was removed: with its room, or when a newer flow took its record's place.

**Fix.** Such a port rests, in a map of its own, until the peer has been silent on it for 3 minutes. It counts towards its tenant's share, and only that tenant may reuse it.

**Test.** `TestAnEndedFlowsPortRests`, for both ways.

**Cost.** One more pinned map, of at most two million ports, and one more search for each free port that a new flow considers. In a protocol with no ports, another tenant cannot reach that peer meanwhile.

**Later.** A busy VM got no rest for further ports, until [tenants had private ones](busy-vms-streams-go-to-another-tenant.md).
