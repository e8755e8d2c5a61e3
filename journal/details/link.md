# Details of the link to hosts

These add to [the manual's page](../../docs/design/link.md), which explains the terms.

## Who owns what

Each replica has four kinds of goroutine, and none waits for another.

| owner | what it has | what it does |
| --- | --- | --- |
| The applier | The state, and each tenant's recent changes as encoded bytes | It runs commands. Once their results count, a goroutine beside it publishes an **edition**: a frozen state, and what those commands mean for hosts. |
| A **lane** | Some racks, their hosts' heads, and a socket to send from | It builds, seals and sends updates, and opens what its hosts send. |
| The **renewer** | The requests that wait for the leader, and a socket to send from | It takes [requests for leases](../../docs/design/link.md#renewals) to the leader, and sends the grants. |
| The **step** | What is known of every host | It talks to the other replicas. On the leader it reviews leases, and plans the floors. |

Editions never change. They form a list, which the step and each lane walk at their own pace. Pulls and the API read the newest.
A change's progress and the fleet's overview take short looks at the step's state, and so delay no command or update.

A controller has a lane for every two processors, up to 16. Racks are dealt to them 16 at a time, so a small fleet wakes only one. A rack is never split between lanes.
All lanes share the controller's one port. One goroutine reads it, and hands each request for a lease to the renewer, and any other datagram to its host's lane.

## Sending

- **Scope.** A change wakes only the hosts whose verdicts it can alter: those of a group's members for an ingress rule, of possible responders for an egress rule, and
  of the whole tenant for an address, or for a member once the tenant [uses groups' names](../../docs/tenants/names.md#what-holds). The others catch up with their next lease.
- **Senders.** Rendezvous hashing shares a [zone's](../../docs/tenants/zones.md) racks among the replicas there that keep up. All replicas share a zone that has none, or whose own would each get over 256 hosts and over twice their even share.
  With more than three replicas, the leader sends only if it is the last one of a zone that has hosts.
  A replica that falls behind loses its racks, and the leader tells their new senders how far the hosts have got.
  The leader names the hosts whose acknowledgements stay away, and the other replicas step in by turns.
- **Rounds.** A lane begins a round once seven eighths of its hosts owe it no answer. Each rack is sent the newest version as its turn comes.
  If rounds would never pause, their racks are spaced evenly, so that they leave processors and the network for the log. The spacing makes a round as long in every lane, however many racks it has. The next round then waits for only half of the answers.
  A rack has at most two rounds unanswered, or one if it is slow, so none piles up there.
- **Small tenants.** A change of a tenant on up to 100 hosts leaves at once, straight to each host. It waits for a round only while over 2,500 such barriers come a second, or if the host lacks over 7 KB of other edits.
  A lane spends at most 8 MB a second on sending those ahead of their round. Past that, the limit is one packet.
- **Relays.** The quickest host of each rack hands on its round, and returns the acknowledgements in one datagram. It can forge neither, and repeats an update that a few hosts have not answered.
  The edits of a tenant that a quarter of the fleet holds go to a rack once, under their own hash.
- **Chases.** If four or more hosts of a rack are silent for four usual round trips, and twice the rack's own, their round is repeated once through another relay.
  After that, each is sent to alone, with a back-off, and every other time through a witness. Such a host holds up no round.
  While four or more of a lane's hosts are silent, one that lacks over 7 KB is sent only small revocations, and asked whether it is there. So a dead zone takes little from the living.
- **Large updates.** None follows a large one until that is acknowledged, so a slow host is not swamped. Over 28 KB is pushed only in a rack's round.
- **Slow links.** Nothing paces updates, so some hosts must pull whatever is over a packet: one whose pulls have found its link under about 570 kbit/s within the last 10 s, one whose requests go unanswered, and one whose chases have repeated over 3.5 KB.
  An answer through a witness is as small, unless the host is cut off, since the host has asked directly too. A slow link is sent at most five updates a second while it owes an answer.

## Acknowledgements

Nearly every acknowledgement says only that a host is leased, is loading nothing, and has reached a head. A lane sums those in a **tally**: the head, and four bytes for each host.
Any other is passed on whole, as is that of a witness, of a fenced session, or of a host with two sessions.

A replica tells the leader within a millisecond what a barrier may be waiting for. It tells every replica all that it has heard five times a second, which makes up for lost messages and readies the next leader.
It repeats what it knows of any host that the leader still waits for, whether for an acknowledgement or for the end of a load.

A tally lists the hosts that have answered, so a lost one confirms nothing, and it does not matter which replica sent a rack its round. It stays true however late or often it comes.
It names the version of the latest join that its sender had applied. A replica hears it only once it has that version too, and only for sessions that had begun by then.

The leader proposes each floor once, and again only if the log refuses it.

## Renewals

A request for a lease has two answers. The **grant** is a small datagram that waits for no command, step or lane. The update that reaches the grant's version follows from the host's lane, and answers the rest of the request, such as a join. If all is well and a round is due, that round carries it.

- **The controllers** batch requests for 10 ms, and keep only each host's newest. Lanes answer the newest first. A request is dropped only once it could bring under a second of lease.
- **The leader** grants from the commands that it has applied, which may be fewer than it has committed. A new one first applies all that its predecessors logged. It refuses a session from the moment that it proposes its fence, and waits for every lease that it has noted.
- **A host** reads grants and vouches before any updates that are waiting.
- **Repeats.** A host asks again after 100 ms, or after twice the time that its last answer took, and then ever less often, down to once a second. One that is late to its own timers waits longer. One that cannot use its grant, and gets no update with it, asks again after 400 ms. So slow answers breed no requests. In an outage, a host makes one request of the controllers each second.
- **Witnesses.** From its third try, or its second if its lease is running out, a host asks all five, and gives one of them the request to relay: the one that last brought an answer, and then each in turn. A host that hears grants asks none.
- **Waivers.** A host that holds a grant and lacks its version says so. The leader then waives the version of its next grant, unless the host holds a barrier and will be fenced for that. While many hosts are late, it waives every grant.

## A host that is behind

Policy reaches a host in two ways. Replicas push **updates**, and the host **pulls** whatever does not fit one.

If a host lacks more than 28 KB, it is sent a partial update, which leaves out only the tenants that have most. The host applies the rest, so no revocation waits on the link for a neighbour's change.
Each of a host's tenants is in one of three states.

| state | the filter | the host |
| --- | --- | --- |
| Current | enforces it up to the head | follows updates |
| Behind | enforces it up to an earlier version, which it stores in the same commit as the head | pulls the rest of its changes, or its snapshot if that is shorter or the changes are forgotten. It starts no VM that was placed after that version. |
| Loading | denies all its traffic | pulls its snapshot, keeps its changes meanwhile, and starts none of its VMs. So no change waits for a tenant that is new to a host. |

A host acknowledges the version up to which it has the changes of all its tenants, and uses only the grants that name no later one, or are waived.
While some are behind, it also says how far it has got with the others, so their changes are confirmed meanwhile.
The kernel filter prepares an edit of 16 KB or more beside other work, and its tenant is behind until then.
It applies a long backlog in **strides** of about 400 ms, and answers between them, so a slow host does not look dead.

A host that cannot keep up **sheds** the tenant: it drops it from the filter, acknowledges, and loads it again. To deny a tenant enforces all its revocations, so the host keeps its lease for the others.
That costs the tenant its traffic there, so it is the last resort. The first to go is a tenant whose own changes are the cause: they are more than a stride, or the link will not bring them in time, or the host has been preparing the snapshot that came in their place for four requests of the lease.
The link counts only against a tenant whose lag has needed 7 KB, and at least half as much as the heaviest. On a slow link, the pulls of a new or shed tenant wait for the others' changes.
The same goes for large changes that wait for a pull or take a second to prepare, and for a tenant whose expired rules the host has yet to end.
Such a tenant must have been behind for a second and for four requests of the lease, a replica must be granting that, and one of these must hold:

- The leader says that the host has held a barrier for 2.5 s, and will be fenced. It does not say so while so many hosts are late that the leader waits for them.
- The lease has under 600 ms left. If the replicas have just fallen silent, the host waits for the witnesses until 200 ms are left, and then sheds in order to use the last grant that it got.

A tenant that is only late is shed only if the host would otherwise go dark: 200 ms before the end of its lease, while the leader still answers, and if another tenant's traffic is saved by that.

A dark host, which denies it already, sheds such a tenant after 10 s. It does the same with one that a whole snapshot has not brought up to date. No tenant is shed for its changes in an outage, while witnesses keep the lease.
A host also sheds the tenants whose [expired rules](../../docs/design/architecture.md#the-window) it cannot end within their bound, but not in an outage: it is then dark until it has ended them.
A shed tenant's revocations are enforced there at once. Its grants are confirmed only once the host has loaded it again or lost its lease, also if the agent restarts meanwhile. A grant's progress, `status` and `explain` name the cause.
If a further change of that tenant, of any size, is late in one of those two ways, or by 1.5 s, the host acknowledges without it too. It keeps the snapshot that it is pulling, and then pulls the changes that it skipped.
So the load ends, unless the tenant goes on changing faster than the host can follow. To end the wait sooner, shut that host down.

## VMs

A host's **assignment** is the specs of its VMs, its disks, and its orders for the store. A new agent pulls all of it. After that it gets **amendments**, which say how the VMs that have changed now stand.

Each command names the VMs that it changed on each host, and a replica keeps those names for 5 s. An update has the amendment from its host's head if that takes at most 7 KB, so a new VM starts without a pull once the host has its tenant.
Otherwise the update only says that there is one, and the host pulls it. A host takes an amendment only if it is newer than its assignment and leaves no gap. It is sent each VM's keys and user data once.
It pulls every spec again if it is over 5 s behind, or if the default limits or an image's address change.

On a host with no store, the agent then looks only at those VMs, and at all of them once a second. A host of real guests surveys its whole store at each event.

A host tells of its VMs, disks and snapshots in **reports**, which have only the statuses that the log is not known to show. A report leaves at once, unless four are unanswered.

| step | what happens |
| --- | --- |
| The lane | It waits until it has the version of the host's assignment, and hands the step a report that would change the state. |
| The answer | It leaves once the state shows the whole report. Without one, the host repeats the statuses after 100 ms or twice the time of its last answer, backs off to 1 s, and tries other replicas. |
| Later | A status is reported again only in a new session, or after an amendment that names its VM. |

The log ignores a VM's status that is older than the last. Any report of a disk that it takes amends the assignment, so the host corrects a late one.
A host's word that it is cut off moves the VMs that it has not reported, so that word waits for its reports.

## Pulls

A pull brings a reset, large changes, tenants' snapshots or a large amendment. Its answer travels in sealed datagrams, so a witness can relay it, and a loss costs a few round trips.
TLS brings only the keys, once after a boot or a restore, and the calls for guests' consoles.

The host drives the transfer. In each turn it asks for some parts of 1,100 bytes, and the replica sends each once. If they stay away, the host repeats the request, and is told only whether the turn is queued or was sent.

| what | how |
| --- | --- |
| The window | It starts at 16 parts, and grows fourfold up to 256, or until a turn fills the link for 100 ms. After a loss it is what got through, and each datagram fits one packet. |
| Several pulls | Each large tenant has a pull of its own, and so does an amendment. Small tenants come 64 at a time, or 512 while more are lacking. |
| A silent replica | The host moves on after 100 ms and a round trip, or later if that replica has already sent much. A replica answers only after a linearizable read. |
| A replica's pace | It sends 2 MB in the time of its quickest recent turn. A queue on its own link slows that, and slow hosts do not. |
| Snapshots | A tenant's is built once, and all hosts are sent that copy and the changes since. It has the VMs as a host's table packs them. Of its ingress rules, a host is sent only those of its own VMs' groups. |
| Classes | Pulls of changes go first, since barriers and leases wait for them. Among those the witnesses' lead, since fences wait for them too. Snapshots and VMs come next, and cold hosts last. Each class gets the room that those before it leave, or an eighth of the pace once it has waited 100 ms. |

## A cold return

A host that boots gets its keys, pulls a reset, and only then asks to join, so it is given no VM while it loads.
One that was cut off likewise first pulls what it has missed, for up to 64 tenants in one answer. Its rack's rounds then bring the rest.
It asks for its first lease once no tenant is behind, and [holds no barrier](../../docs/design/architecture.md#leases) until that is granted. If a tenant changes too fast for it to catch up, it asks after 10 s.
Until it has asked, it is **cold**. Each step is bounded, so that thousands of cold hosts delay no other host's lease or change.

| step | its bound |
| --- | --- |
| The keys | Handshakes get a third of a controller's processors. |
| The reset | A replica serves cold hosts in the order in which they asked. It has at most 8 MB of their turns unanswered. So it sends no faster than they take it in. |
| The choice of a replica | A host asks all, and the replicas that keep up divide the racks among themselves. If none answers in 400 ms, it asks them one by one. While it waits in a queue, any replica whose own is short may take its pull. |
| The join | Those that bring a new route, or end a session, are told to every host. The replicas together take up to 4,000 of them a second, and fewer while hosts are slow. A witness does not wait. |
| The reports of its VMs | Each replica keeps about 400 from returning hosts in the log at a time. So a VM passes traffic some seconds before it shows as running. |
| Repeated requests | A cold host that gets to its timers late waits longer, by up to 2 s, since it is as late to read its answers. |

Nearly all of a reset is large tenants' snapshots and the directory, which are the same for a whole rack. So are most of the changes that a rack misses in a cut, which a replica puts in **segments** that begin and end at round versions. It sends each of those that has 16 KB or more to a rack once, up to the 12 largest of an answer.
The first host keeps that **copy** for 10 s, and the others borrow it, in the same turns in which they would ask the replica. Hosts that name no rack share nothing.

- A borrower has the copy's hash under the replica's seal, and uses no byte until all of them match it. The loan is sealed under a key from that hash and the random id of the lender's own pull, so only hosts that a replica has sent to that lender can ask for it or read it.
- The replica keeps the whole answer. A host asks it for the rest if a lender is silent for 275 ms, or if its lenders together take over a second. The rack then gets another lender.
- While one host of a rack is being served, hosts of other racks pass its neighbours in the queue. If no others wait, the neighbours are served at once, with all the bytes.

Every host has the **directory**: each other host's route, because no VM may reach any host, and which of its sessions are fenced, because any host may be given a seat.
That is about 14 bytes for each pair of hosts, sent from one shared copy. A fence then costs about 8 bytes, and a fenced host's return to the same address costs none.
A host with no seat is spared the fences when one update would have over about 40, as on a zone's loss. It pulls the directory again if it is given a seat.
The directory's changes are written after each command, since replicas apply the log in different runs, and a host's head may lie inside one.

[journal/decisions/lanes.md](../decisions/lanes.md), [amendments.md](../decisions/amendments.md), [fewer-trips.md](../decisions/fewer-trips.md), [own-path.md](../decisions/own-path.md), [pulls.md](../decisions/pulls.md), [shedding.md](../decisions/shedding.md) and [cold-return.md](../decisions/cold-return.md) have the measurements, and the designs that were not chosen.
