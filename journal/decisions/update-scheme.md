# How a change reaches the hosts

## The problem

Thousands of hosts cannot switch at one instant. While a change spreads, some have it and some do not, and a packet
meets two of them. Two things can go wrong. A grant can be used on one host while an earlier revocation is still missing on
another, so that the network as a whole allows something that no version does. Or, in avoiding that, a host can drop a flow
that both the old and the new policy allow.

## The options

**In-place rewrite.** Send the removals everywhere, wait, then send the additions. It is safe and simple. Between the two
steps a host enforces the facts that old and new have in common, and that is not the flows that they have in common: replace
`tcp/80-443` by `tcp/443` and port 443 is shut for a whole round. With a host cut off the round lasts six seconds.
The mutant `facts-intersected` is this scheme, so it can be measured on the same code (below).

**Two-phase version tags** (consistent updates, as in software-defined networks). Install version n+1 everywhere beside n, then have
senders stamp packets with n+1, then remove n. Every packet sees one version, and nothing is dropped needlessly. It was not built,
for three reasons that no measurement would change:

- A revocation bites only after the second round, and a host that is cut off holds up the first. One dead host would keep
  revoked traffic flowing on 3,999 healthy ones for a lease.
- At 130 changes a second for one tenant, either changes queue behind each other's rounds or hosts keep many versions. A six-second stall is 800 of them.
- Packets from outside the pools carry no stamp.

**The window** (chosen). A host admits a flow only if every version from the tenant's floor to its head allows it. This
intersects verdicts, not facts. Revocations take one round and wait for nothing; grants take one round, or two behind a revocation.

## The rewrite, measured

Both schemes ran side by side from one build with `-tags mutants`, the first with `PALISADE_MUTANT=facts-intersected`, on eight cores that other jobs kept saturated:
`palisade-lab bench workloads/laptop.json --seed N --hosts-per-process 20`. That is 40 hosts for 20 s at 100 changes a second, 15% of them replacements of a rule by
an overlapping one, with one host cut off for 9 s.

| needless drops, of the probes that had to be allowed | seed 4301 | seed 4302 | seed 4303 |
| --- | --- | --- | --- |
| in-place rewrite | 235 of 20,028 | 206 of 19,933 | 351 of 16,463 |
| **the window** | **0** of 19,143 | **0** of 19,905 | **0** of 19,279 |

Neither allowed a packet wrongly. The rewrite's 1 to 2% is no estimate for ordinary traffic, since most probes aim at changes and faults. The mutant also flatters it: it
intersects only rules, and still bridges a VM's move from one group to another.

## Making the window cheap

The starting design gave every fact an interval, memberships included. That is 142,000 intervals on each of 4,000 packed hosts, and
a slice for each VM: some 200 million pointers for the garbage collector. Two changes removed that:

- **A VM is one versioned record**: id, address, host and groups. A membership edit replaces the record, which is at most 16 groups, so it
  still costs the edit's size and not the group's. The verdict cuts the window where either VM's record changes, and within each stretch
  only rules have lives. There is no three-way intersection of intervals to get wrong.
- **Two forms.** A VM that is the same over the window is 32 bytes in a map with no pointer. Only one that changed within the window has a
  list of spans, and it goes back when the floor passes.

A fact that has not ended lives "for ever", so a table needs no head at all. A property test compares the verdict with the
definition (every version, each rebuilt whole) on tables reached by three routes.

## One acknowledgement for all tenants

An acknowledgement is one version number, and the update that it answers held everything that the host lacked. The leader's whole
view of 4,000 hosts is then one dense array, and a tenant's barrier is a scan that stops at the first laggard. The one exception is a tenant
that is new to the host and still loading; the acknowledgement lists those.

Acknowledgements are facts, true under any leader. So every replica tracks them, and gets the others' five times a second. That began as a way to answer
"37 of 40 hosts" on a follower without a call to the leader. It also means that a new leader moves floors at once.

## Confirmation is logged

A grant is enforced once the hosts have acknowledged the floor that opens it. A replica could work that out from what it has heard and save one commit.
We log it instead: waiting is then a test of replicated state on any replica, the answer never goes back after a failover, and
the audit trail has the time. The leader has one such command in flight, so their size grows with the load and their number does not.

## No policy on the agent's disk

The starting design has a restarted agent carry on from saved state, without ever writing older state to the filter. Saved rules allow nothing
without a lease, and a lease needs a controller, which can send a snapshot. So the agent saves none, and empty, stale and corrupt state are all one
case. The price is about 2 MB from a controller for each restart at Kestrel size.

## Faults found by reading the daemons

The simulation has no sockets and no filter that prepares slowly, so it found none of these. Each has a test that failed first.

- **A host whose snapshots took over 30 s was cut off, and started again.** To save a call for each message, acknowledgements did not move the connection's
  deadline, since "a live agent also renews". It does not until its filter is up to date. Any message now moves the deadline, at most once a second.
- **A revocation waited for a renewal if one of its hosts was preparing that tenant.** The host lacked nothing, so it was sent nothing, and had no version
  to acknowledge for up to a second. It now gets an empty update.
- **One byte that is not UTF-8 in a VM's failure ended its host's link.** The CBOR library writes such text and by default refuses to read it. An agent repeats
  its reports on each new link, so no report of that host would have arrived again.
- **A replica that had been cut off could log an old report over a newer one,** and leave a crashed VM "running". It proposed each report until the state showed it, even after
  the host had gone elsewhere. It now drops the reports of a host that has left. A proposal that is already on its way can still overtake, since reports carry no order.
