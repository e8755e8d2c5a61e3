# Summonses: a healthy host is not fenced for its controller

## The problem

With its excuse removed, the simulation failed 18 of 20,000 seeds from 3000000 at 933fd0a, and fenced a healthy host in 272. All 18 traces had one shape. A host's replica
was paused, cut off, unheard or late. The host needed up to 2.2 s to notice, and the leader fenced it at 1.25 s. Then a second fault kept it from joining, and no witness
vouches for a fenced session. In several the second fault came within 0.1 s, so a quicker join could not be the cure. The fence must not happen.

## The options

Only the last was built. The figures for the others are arithmetic.

| | why not |
| --- | --- |
| More patience at the leader | 6.5 s has 145 ms to spare. |
| Excuse the hosts of a quiet replica | A host that dies with its replica then has no bound. A replica that is cut from its hosts, or late, is not quiet. |
| Heartbeats four times a second | 80,000 more messages a second at 20,000 idle hosts. A late or deposed replica still beats. A patience below an election moves the whole fleet at each failover. |
| Witnesses pass on "I am alive" | So would a host that is cut from every controller, and that one must be fenced. |
| A waiting connection to every controller | Three to twenty times the handshakes, and it helps only once the host knows that something is wrong. |
| **The leader says whom it misses, and the host tests its own replica** | Chosen. It costs nothing while no host is late. |

## How it works

Ten times a second the leader lists the hosts that have held a barrier for 250 ms, are silent, or are fenced. Every replica that can then make a prompt read seals a datagram
for each, and has hosts of its own send them. It [also sends them itself](#a-replica-with-no-hosts). So a summons proves that its sender has a quorum. A summoned host renews at once. If that is unanswered
after 180 ms, it goes to one of the senders. A summons grants nothing, so the model of leases needed no new step: it already lets a host renew, and hear any replica, at any time.

The witnesses are summoned too while anyone is late. The leader blames a host only once it has heard them, up to date, for 700 ms without a gap, and its own reads are prompt.
Otherwise it suspects itself, and waits 30 s. A witness of release 0.1.0 ignores a summons, so its replica sends it an update instead.

We first put a version in the summons, for the host to compare with its head. That fails behind a replica that hears the leader but is not heard, where the host has the version. The renewal tests every link at once.

After an outage someone must find a controller first. The witnesses do: five hosts can try every 200 ms, and 4,000 cannot.

## What went wrong on the way

A scratch build failed a seed on any fence of a healthy host, which is about fifteen times as common as a lost lease.

| build | seeds | healthy hosts fenced in | what the traces showed |
| --- | --- | --- | --- |
| 933fd0a | 20,000 | 272 | |
| b29e02c | 6,000 | 0 | The menu had no late replica yet. |
| 024bced | 16,000 | 7 | With slow reads no one summons, and the wait for that case was only 2.5 s. One host went dark (3003815). |
| that wait at 10 s | 60,000 | 13 | A late *leader* hears the witnesses often, but long after. They must now also be up to date, and its own reads prompt. |
| 88aed60 | 90,000 | 3 | One had the controllers slow for over 10 s. The wait is now 30 s. |
| ae4a50d | 90,000 | 2 | A follower's read takes twice the leader's, so the leader passed for prompt while no follower summoned. The limits are now 250 and 500 ms. |
| before 107fb9f | 75,000 | 1 | The connection that a host was summoned to was lost as well, and it waited for that one. |
| f14e20b | 120,000 | 1 | Not traced. It kept its lease, and no seed failed. |

**The first version made a real outage worse.** The simulation's handshakes are free. With 4,000 hosts and three controllers on one machine of 8 cores, summoned hosts gave up handshakes that were only queued.
A summons now says how many hosts are connecting, and each adds a millisecond of patience. The table has the bench's seconds from the end of a 12 s fault until every host had a replica's lease.
The workload is `control-outage.json` with 9,000 VMs and 200 changes a second. After a kill, the controllers' own second of silence is part of the time.

| agents | controllers | kill of all controllers | all hosts cut off | pause of all controllers |
| --- | --- | --- | --- | --- |
| 0.1.0 | 0.1.0 | 2.0, 1.6, 1.6, 2.6, 2.1, 1.6 | 1.2, 1.1, 1.3, 2.4, 1.3, 1.1 | 2.2, 1.9, 2.9, 3.2, 2.0, 1.7 |
| before 107fb9f | the same | **4.7** | 1.9 | 2.9 |
| 107fb9f | 107fb9f | 1.6, 1.7, 1.7 | 1.0, 1.1, 1.1 | 2.0, 2.0, 2.0 |
| f14e20b | f14e20b | 2.5, 1.7, 1.7, 2.7, 1.5, 1.5 | 1.6, 1.3, 0.9, 1.7, 1.1, 1.0 | 3.3, 2.6, 1.8, 2.4, 2.1, 1.9 |
| 0.1.0 | before 107fb9f | 1.6 | 1.1 | 1.9 |
| 107fb9f | 0.1.0 | 1.6 | 1.1 | 1.8 |

Three machines ran these, and differ more than the builds. A host that never leaves a summoning controller in a crowd gave 2.4, 1.5, 1.5; 1.2, 1.0, 1.0; and 2.7, 1.9, 1.8, too close to keep.
So on this bench the summons gains nothing: 4,000 handshakes, both ends of each, take those cores about a second, and after a pause the dead ones in the backlog come first. The gain is where packets vanish and TCP backs off,
which the bench's cuts do not do. Nor did the simulation's, and the old code passed the new scripts until they did. It now fails three of the six. The audit's 4.7 s was not measured again.

## A replica with no hosts

At first a summons went only through the sender's hosts, which also proved that hosts reach it. The [audit](../measurements/audit-0.2.md#findings) found the gap. With all hosts on the silent controller, no one
could carry a summons, and they left on their own patience, after 1.4 to 2 s. That state is not rare in a small fleet, since it feeds itself: only a replica that has hosts summons, so all go there.
The simulation had met it, but demanded only a lease, and the leader rightly fences no one while it hears no witness.

Only the last option was built.

| | why not |
| --- | --- |
| Witnesses renew five times a second, and leave sooner | They must find the silence and move before the others' 300 ms begin: about 1 s in all. Under overload they would move all the time. |
| Keep a host on every replica | A fleet may have fewer hosts than replicas, and the next fault can come before the hosts are spread again. |
| **Replicas also send summonses by UDP** | Chosen. No message while no host is late, and the agent is unchanged. |

The way through hosts stays, for firewalls that were set up for 0.1.0. Of a long list (then over 100), only the witnesses are summoned directly, so an outage's return is paced as before.
The price: a controller that can send to hosts but not hear them now summons too, and a host that picks it loses 200 ms.
Each round has a socket of its own. Datagrams for a dead neighbour count against their socket's buffer until ARP gives up, and a full buffer would block the step loop.

Four scripts put all hosts on one controller, and give a change 900 ms. The old code failed all 24 runs. Random runs now demand 1 s while one controller is cut from the hosts, or one follower is paused.
One seed in four has the firewall, and is excused from that alone.

That choice was first a random draw, which shifted every seed, and the script of the dead host then took 6.53 s. The miss is older. Of 300 seeds, 12 went over 6.5 s before this change and 9 after it,
all with 10 ms of latency, and none over 6.55 s. We first gave the scripts their old seeds back, which hid the miss and mended nothing. [The time to suspect](lease.md#a-tenth-of-a-second-less) is now shorter.

## Two controllers that cannot hear

A review cut both followers from one host, one way. They went on summoning it, and since it avoided only the controller that it had just left, it could pass between the two until it was
fenced: 19 of 200 seeds, and 12 when they heard no host. It now avoids all that it has left since its last prompt renewal, and both counts are 0. Behind the firewall the first is still 19, which we put down to a leader with no host to carry its summons.

The same review saw 35 of 200 seeds take over a second after a paused leader, and blamed the new leader's first 1.5 s. Every one was a seed with the firewall, which the script had not really turned off. Without it there are none.
It also found the firewall's excuse wider than the gap. A run is now excused only if no other controller has a healthy host.

## Loads

[scale.md](../measurements/scale.md) suspected hosts that were fenced over large new tenants, and then got no lease. Reading found four faults. Each has a test, and the simulation now draws slow loads.

- A host's loads shared one timer, so a host that was always loading something was overdue for each new tenant at once. Each now has its own.
- A new session got no lease until nothing at all was loading. A host whose lease still runs now keeps it, and denies only the tenant that it loads. A dark host waits for the loads that it joined with, and no later ones.
- A loading session held up grants from before its join, so a host that joined again and again could hold one for ever. It now holds only later ones.
- Each join within 10 s of the last paused longer, up to 3 s: the waves behind a late replica. The pause now applies only if the last session never had a lease.

The price: a load of over 6.4 s no longer darkens the host, and its tenant's grants are confirmed while that one host still denies the tenant. The runs at 20,000 hosts were not repeated for this page.

## What is left

- A host that is really late is fenced, healthy or not: its agent was paused for over 1.25 s, it is slow over a load, or it alone could reach no controller for about a second. If the controllers all fail in the moment
  before it has joined again, it goes dark. Bounded wait forces that fence, and Outage-proof traffic leaves such a host out.
- When over 32 hosts, and over 5%, are late at once, they are summoned only after 1.5 s of silence. So a large fleet still needs up to 2 s to leave a silent controller.
- While some controllers still run 0.1.0, witnesses that they serve are heard only once a second. A dead host can then hold a barrier for 35 s.
- A controller whose reads take over 250 ms for good has the same effect.

[starved-hosts.md](../measurements/starved-hosts.md) has what summonses did to hosts that were short of CPU.

## The 2 s behind a firewall

Two seeds had failed a check that asked for 1 s where the guarantees gave 2 ([simulation.md](simulation.md)). Once the check asked for the 2 s, a review found that they were not true either. A renewal each second and 1.2 s of patience make 2.2,
and with all hosts on the silent controller, fleets of 1, 2 and 8 went over in 20, 10 and 2 seeds of 100. Random runs hardly ever get there: 116,000 had passed. Witnesses now renew twice as often, and the longest times are 1.84, 1.65 and 1.62 s.

To meet 1 s there, hosts could keep a hole open in the firewall by sending to every controller. We did not build that for a set-up that the manual tells operators to mend.

## An acknowledgement from before the outage

Seed 844041064, one of 100,000 at 490163d, left a witness unserved a second after an outage. A stray copy of its old acknowledgement had just reached the new leader, which therefore did not list it as silent for 1.5 s,
and the witness was in one of its patient tries. No change waited for it. A real network does the same when TCP delivers what a cut had held up.

An acknowledgement has no age, and an idle host's fresh one equals its stale one. So a host that has been heard only once since a silence is listed again after 400 ms. That is done only for up to 32 such hosts:
20,000 that had just returned would each be summoned once more, in the very seconds when the controllers have least to spare.
