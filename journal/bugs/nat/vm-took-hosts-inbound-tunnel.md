# A VM took a tunnel that its host only received

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** A peer streamed IP-in-IP, GRE or ESP to the host. A VM sent that peer one packet of the protocol, and got the stream.

**Cause.** The rules learned the host's flows only from what it sent.

**Fix.** What has no ports and is delivered to the host goes in the set `received` for 3 minutes, and is not steered. The set is apart from `hosts`, since anyone outside can fill it.

**Test.** `TestTheHostKeepsAStreamThatItOnlyReceives`.

**Cost.** One more rule in each table for what the host receives. If a peer of a masqueraded VM's tunnel sends first, the VM gets nothing until the peer has been silent for 3 minutes. A floating address has no such limit.

**Left.** A VM that sent before the stream began still got it. [That has its own fix](vm-sent-first-got-hosts-tunnel.md).
