# The host's "unreachable" gave one tenant's packet to another

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** A VM with a floating address and another tenant's masqueraded VM both sent GRE to a machine that was down. The second got the errors about the first's packets, with their data.

**Cause.** The set `asking` had no source address, so any quote with the same peer, protocol and ports matched.

**Fix.** It has the address that the flow leaves from. An error about a flow in `hosts` stays with the host.

**Test.** `TestAnUnreachableGoesOnlyToWhomItQuotes`.

**Cost.** A VM is not told where the host speaks the same protocol with no ports to the same peer.

**Left** (by reading). A socket of the host's that is bound to a VM's mapped port, and sends to the same dead peer and port within 10 s, still looks like the VM.
