# Witnesses

## The problem

With leases alone, losing the quorum for one lease darkens every VM. A longer lease moves the trouble: every revocation
then waits that long for one dead host. A lease must be short when one host is missing and endless when the controllers are, and a host cannot tell
those apart by itself. Other hosts can.

## Where we left the starting design

**A seat belongs to an address, not a token.** With a seat tied to a filter's token, a power cut of the whole site ends every token. No old witness can ever acknowledge
a fence, so no old session can be waited out, so nothing is ever confirmed until an operator declares five running hosts off. The token was there for clones: one machine
acknowledges a fence while its twin vouches. From the controllers' side "every witness has rebooted" and "every witness is cut off, and a clone of each has joined" look
the same, so some assumption has to part them. Ours is that an address reaches one machine. Hosts ask a seat at its address, and only a session at that address acknowledges for it.
A rebooted witness vouches only after a replica's lease, by when it knows every fence that its former self acknowledged. The cost: a host must come back on the same port.

**Every host keeps the roster.** Sending it only to witnesses needs a hand-over at each change of panel, and a new witness that is useless until it is done. The roster adds
8 bytes to an entry of the tunnel directory, which every host has anyway. A witness then need not know that it is one, or which panels exist.

**A session newer than the witness's head counts as live.** Otherwise a host that joined a moment before the outage holds an unfenced lease that no witness will extend.
It is safe: the session's fence is newer still, so this witness has not acknowledged it.

**A fence needs enough seats to break a majority, not a majority.** For five seats both are three. For two it is one instead of two, so a fleet of two can fence either host.
A fleet of one is its own witness: it survives an outage, and if it is cut off its barriers wait for it or for the operator.

**No fence while the witnesses are out of reach.** With the controllers up but cut off from all hosts, the starting design fences the whole fleet after 30 s. That frees no barrier,
since no witness hears of it. When the network heals, the witnesses learn of 4,000 fences at once, stop vouching, and every host has what is left of its lease to join again. So the leader waits.

**Hosts ask after half a missed renewal.** Asking when the lease is nearly over saves datagrams, but then a two-second restart of the agent during an outage outlasts what is left.
A vouch costs 3.7 µs (`BenchmarkAnswer`, on a busy machine), so 4,000 hosts asking every 1.5 s are 1% of a witness's core.
