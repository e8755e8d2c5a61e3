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
8 bytes to an entry of the tunnel directory, which every host has anyway. A witness then need not know that it is one, or which panels exist. ([A large zone's fences](large-zone.md#who-is-sent-fences) are now an exception.)

**A session newer than the witness's head counts as live.** Otherwise a host that joined a moment before the outage holds an unfenced lease that no witness will extend.
It is safe: the session's fence is newer still, so this witness has not acknowledged it.

**A fence needs enough seats to break a majority, not a majority.** For five seats both are three. For two it is one instead of two, so a fleet of two can fence either host.
A fleet of one is its own witness: it survives an outage, and if it is cut off its barriers wait for it or for the operator.

**No fence while the witnesses are out of reach.** With the controllers up but cut off from all hosts, the starting design fences the whole fleet after 30 s. That frees no barrier,
since no witness hears of it. When the network heals, the witnesses learn of 4,000 fences at once, stop vouching, and every host has what is left of its lease to join again. So the leader waits.

**Hosts ask after half a missed renewal.** Asking when the lease is nearly over saves datagrams, but then a two-second restart of the agent during an outage outlasts what is left.
A vouch costs 3.7 µs (`BenchmarkAnswer`, on a busy machine), so 4,000 hosts asking every 1.5 s are 1% of a witness's core.

## Against plain leases

Commit 65ec4ef has the alternatives, and ebdb09e removes them: with `PALISADE_PLAIN_LEASES=1` the leader never names a panel, and
`PALISADE_LEASE=60s` sets the length. The workload is `laptop.json` (40 hosts) for 95 s, at 10 changes and 1,000 probes a second with no VM churn,
and one fault of 75 s from the fifth second: either `kill` of all three controllers, or `isolate` of one host.
Each cell is `palisade-lab bench FILE --seed N --hosts-per-process 40` with seeds 4101, 4102 and 4103. The variants ran side by side, on eight cores that other jobs kept saturated.

| | outage: allowed packets dropped | outage: healthy leases lost | one host cut off: slowest revocation |
| --- | --- | --- | --- |
| plain 5 s leases | 35,636, 32,971, 36,791 (70 to 78%) | 40, 40, 40 | 6.42, 6.10, 6.49 s |
| plain 60 s leases | 10,700, 10,303, 12,544 (19 to 23%) | 40, 40, 40 | 62.6, 62.3, 62.9 s |
| **5 s leases and witnesses** | **0, 0, 0** (of 55,000 to 60,000) | **0, 0, 0** | **6.40, 6.10, 6.51 s** |

The shares are of the probes that had to be allowed over the whole run. No variant allowed a packet wrongly.

A twelve times longer lease made the wait ten times longer and only put the darkness off: in the first run hosts began to go dark 53 s into the outage
instead of 4 s. The witnesses' acknowledgement of a fence costs too little to show beside plain 5 s leases.
One wait passed the promised 6.5 s, by 11 ms, in a run whose median change took 143 ms on those cores. The bound has no room for a starved controller.

## Fine points

These are the rules of release 0.4.0 that [the architecture](../../docs/design/architecture.md#witnesses) leaves out.

- A witness replies to every request. A host that hears no reply asks for no vouch and no renewal until it hears something, since those would only lengthen the wait for it.
- A witness saves the sessions that it may vouch for, and its filter has the latest changes to them. If those make the copy whole, and its own lease still runs, a restarted agent vouches at once. Otherwise it waits for a replica.
- A revoked witness is told only that it is revoked, even once another machine has its name. It then vouches for nobody. Its word for that is logged, and frees its seat.
- A witness whose panel is retired reports its vouches one last time, so that its replacement restarts no wait.
- The leader dates a vouch by the first message that the witness sent after it, and so does not rely on the rate of the witness's clock.
- A host that returns its lease closes its filter, notes that no agent may take the session up again, stops vouching, and only then tells a replica. The log ends that one session, and turns the host's seat off.
- A late host [shows life](patience.md) if its requests say that it hears answers, or until enough witnesses say that they no longer vouch for it. That decides only when it is fenced.
