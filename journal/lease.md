# The lease

## The problem

A barrier must end even if a host never answers, and that host must by then have stopped passing packets. It cannot be told to.

## The options

| | a cut-off host | why not |
| --- | --- | --- |
| wait for every host | keeps its stale rules | one dead host stops its tenants for ever |
| time out and go on | keeps its stale rules, and leaks | an early trial of OVN delivered revoked traffic from a frozen host |
| a heartbeat, counted from the answer | stops late, by however long the answer or the agent was held up | the mutant `lease-from-receipt` |
| a lease from the leader's memory | can be renewed by a deposed leader | the mutant `lease-without-read` |
| **a lease armed before asking, granted after a quorum read** | stops on time | chosen |

The filter's interface has the shape of the argument: `Arm` fixes a deadline before the request is sent, and `Extend` can only put it to use. The
agent never computes a deadline, so there is no instruction at which pausing it matters.

## Decisions along the way

**The grant travels inside an update.** As a message of its own it would carry a version, and the agent would hold it until the filter got there. Inside the
update that brings that version there is nothing to hold, and a host that answers but does not apply gets no lease. News of a fence travels the same way, which the
witnesses rely on: a host cannot learn of a newer panel without learning that it is fenced.

**A host loads first and joins second.** The other order makes a session that holds up barriers while it loads, is fenced for that, joins again and starts its load over.

**A join is a compare-and-swap.** "A token that comes back is a clone" has a hole: a join from before a reboot can sit in a paused replica, commit after the new boot's,
and make the real host the clone for good. So a join names the host's latest session as the agent last heard it. A dead agent cannot hear of a newer one. This was found on paper.

**A restarted agent keeps its session.** The filter holds it beside the token. Restarting a tenth of the fleet then logs nothing, and a restart during an outage can still ask the witnesses.

**1.25 s to suspect, not 1.5.** The promise is a lease and 1.5 s in all. Clocks may be 1% fast on one side and 1% slow on the other, which makes the wait 5.105 s, and two
commits and the witnesses' acknowledgement come on top.

**A host owes the newest overdue change, not the oldest.** If only the head of a tenant's queue were watched, a second host that died just after the first would be
suspected only when the first had been waited out, and the tenant would wait two leases.

**The leader doubts itself first.** It blames no host for time before it last had a reason to: its election, a gap of half a second in its own loop, the end of a
spell in which many hosts were quiet. The last matters when a replica's hosts move: as they return, the quiet share falls below 5%, and the stragglers would all be overdue
at once. Hosts count as quiet from half the time to suspect them, because the first of a mass partition fall due a few milliseconds before the rest, and would be under 5%.
"Over 5%" also needs "more than two", or one dead host in a fleet of ten would cost 30 s.

## A fault found by reading

The wait for a fenced lease began at a time that the controller read *before* it took the state's lock. A step that waited there, behind a
snapshot or a pause of the process, then saw a fence or a witness's acknowledgement that was newer than its "now". The wait came out short by that long,
and the 105 ms of margin are nearly all spent on drift. The simulation could not find this, since its steps take no time. A test that holds a step up for 1 s saw the
lease written off while the host could still have it. A step now takes the clock itself, and reads it once it holds all that it will act on.

The other cure was to start the wait one step later. That needs no clock inside the replica, but costs up to 25 ms of the 145 that the bounded wait has for its commits.
