# Details of admission

These add to [the manual's page](../../docs/design/admission.md), which explains the terms.

This page is the design. [The reference](../../docs/reference/reference.md#overload) says what a client sees, and [the journal](../decisions/scheduler.md#the-constants) has the tuning constants.

The scheduler affects only timing, never safety. Package `scheduler` is pure, so [the simulation](../../docs/contributing/simulation.md) runs it under every fault. A run fails if a tenant that is not flooding is refused, or if credit is never returned.

## What it is told of a write

| input | meaning |
| --- | --- |
| impact | The API works out, from its replica's state, whether the write revokes or grants, how many edits it has, and which hosts must be sent them. An edit counts as several if it goes through a large group, makes many VMs, or withholds all a tenant's rules. |
| class | A *revocation* only takes access away, or narrows it. A *swap* both takes and gives access. Any other write is *ordinary*. |
| deadline | It is 3 s after the write arrived. |

A rule concerns the hosts of its group's members. A membership concerns the hosts of the groups whose rules name its group. A new VM concerns all its tenant's hosts, and a host that is new to the tenant is sent the tenant's whole policy.

## The queue

A write that lacks credit or the slot holds up only its own token's writes of the same class and size. A change that waits for a [barrier](../../docs/reference/glossary.md#changes) holds no place in the window, so faulty hosts cannot fill it.

## The window

The window bounds the writes that are in flight in the log. It follows the *line*: how long committed commands wait for the applier, here or at the leader.
It widens while the applier is ever idle, and narrows once the line is over 25 ms. So a long or uneven commit costs no throughput, and a revocation or a floor finds little ahead of it.
A line that only this controller has does not narrow it, since it must apply the others' writes anyway. [Its clients move](../../docs/reference/reference.md#overload) instead.
A line for the processors narrows it too, but leaves 500 writes a second for each. So do commits of over 200 ms, down to 32 writes.

One tenant gets at most half of the window, and its part narrows at a line of 10 ms. That part does not bind its revocations while many tenants' ordinary writes wait. A large job gets what the log has to spare, and others keep the whole window.
Writes of over about 100 edits have a second window, so that small writes do not wait for their commits.
While hosts wait over a second for their leases, only 16 ordinary writes may be in flight. Revocations keep the whole window.

## Credit

Credit is the backpressure from hosts. Each tenant has an *allowance*, which it may use however far behind its hosts are: 256 edits a second for each host through each controller, in bursts of 32. It can save up to 1,024 unused edits.
Ordinary work fits the allowance, and so never waits for a host. Beyond the allowance, a write waits in two cases.

- **The fleet is behind.** The unacknowledged changes of all tenants are limited by how fast the median host works. Faults on fewer than half of the hosts do not move a median. A tenant that has little unacknowledged still passes.
- **The tenant overloads one host.** If a host is making progress but falls behind, each tenant with more than its share of that host's backlog is held to its share, until the host has kept up for 10 s.
  Such a tenant keeps its allowance. Its changes of 33 to 1,024 edits, which no burst holds, have 256 edits a second of their own.
  A host that is dead or cut off makes no progress, so it holds even a flood back for under a second.

No single host holds back a revocation. If a tenant's revocations are too much for a host, the host [sheds that tenant](../../docs/design/link.md#a-host-that-is-behind) and keeps its lease.

All tenants wait only if the median host works without a pause, and would still need over 2 s to catch up.

## The slot

The cluster has one slot, so huge changes enter the log one at a time. The leader keeps the queue for it in memory. Revocations get two turns in three, and within a class the tenant whose last turn was longest ago goes first.
A controller goes ahead without the slot if the leader is silent for 300 ms, and so does a revocation that reaches its deadline.

## Who is refused

The scheduler predicts a write's wait from the pace of its queue, and refuses the write on arrival if the wait would be [too long](../../docs/reference/reference.md#overload). The limit is shortest for a revocation, whose sender needs to know at once that it will be late.

A tenant within its **fair share** is never refused because the log is busy. The share is max-min fair: it is the most that each tenant could have had of the controller's work in the last two to four seconds, once lighter tenants had all that they asked for.
It has a margin for chance bursts. It falls, to no less than a quarter, while the tenants within their shares form a long queue by themselves.

To read and refuse a write costs about a quarter as much as to serve it. So a refusal says in `Palisade-Hold-Ms` when the tenant's next turn will come, at most a second later, and the Go client sends no write of that kind until then, or of any kind if all would be refused. It always sends one that replaces a list, since it cannot tell what kind that is.

## A backlog is not an overload

Requests pile up while nothing can be served, and a controller with a tenth of its capacity to spare needs ten times as long to work them off.
So after a pause of the process, an election, or a stall of the log for half a second, the scheduler refuses nothing for ten times that long, up to 10 s. After a start or an outage it allows the full 10 s.
This grace ends early once the queue is gone. A controller that was already overloaded or short of CPU has nothing to spare, and a short interruption earns it no grace.

A loss of capacity is not an overload either, as when a returning zone takes the controllers' CPU. If a queue forms though clients ask for little more than before, the heaviest tenants wait, but for 10 s nobody is refused.
The exception is a write that an overloaded host holds back until its deadline.

## Unread input

Go has no priorities for goroutines, so reading a flood of requests could starve everything else. A connection whose input has had to wait therefore [takes a turn](../../docs/reference/reference.md#what-clients-share) for each few kilobytes, and each turn first yields to all other work.
The scheduler learns that CPU is short from the length of those turns, and from how long the kernel keeps the controller's threads waiting.

The kernel stamps input as it arrives, so each request knows how long it lay unread. For a read, the meter adds the time that the reads before it will take.

A connection whose last request took access away is read eight times as fast, and waits for no other connection's turn. The Go client sends revocations on connections of their own whenever it has other calls under way.

## The budget

Each request is charged to its tenant: a fixed cost, a cost for each byte, and the processor time of its turns. The sum fades within about a second. A tenant has no budget until time is short, which happens in two ways.

| when | the budget |
| --- | --- |
| Requests lie unread for 100 ms, and the delay is still growing. | It is the same for every tenant: the largest with which requests lie unread for about 20 ms. It is never under two fifths of an equal part. Reads, revocations and other writes are judged apart, so only the kind that floods is cut down. |
| Input waits half a millisecond for a processor, and another tenant has written within 10 s. | It is a quarter of the processors, for a tenant's reads and writes together, whichever turns they take. Its revocations have as much again. This lasts for 10 s after the last such wait. |

The first does not apply to a single burst, to [a backlog](../../docs/design/admission.md#a-backlog-is-not-an-overload), or for 10 s while clients ask for little more than before.

Even a refusal costs time, so refusals alone would leave little for service. While there is a budget, answers therefore carry `Palisade-Pace-Us`, and the Go client refuses by itself what would exceed that pace.
The controller refuses a tenant that is half as much again over its budget. A token that makes a small part of its tenant's requests is still served, so that it can revoke a runaway.

A client learns its pace only from an answer, and the budget takes a while to follow the load. So in an overload, ever lighter tenants are refused as the queue of reads grows from 30 to 70 ms. A tenant that uses under half an equal part, or has sent nothing for over a second, is refused only if one read for each tenant that waits would take over 70 ms.
To refuse a read costs about half as much as to serve it, so what cannot be read in time stays in its connection. A flood from thousands of tenants can so [make every request late](../../docs/known-issues.md), until enough of them know their pace.

Refusals and handshakes serve nobody. While the second row holds, a tenant may spend a sixteenth of the processors on those, and its connections are then not read for up to 1.5 s at a time. Connections that have shown no token are counted by their address. A connection that several tenants use is never paused.
