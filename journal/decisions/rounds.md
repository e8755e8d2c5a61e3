# Rounds, relays and scoped delivery

[lanes.md](lanes.md) supersedes the single sender and the unspaced rounds of this page.

## The problem

In 0.2.3 a host heard from its controller every 32 ms, a message cost the controller about 25 µs, and every host of a tenant applied all of its changes.
At Kestrel's peak p99 was 86 to 110 ms on one machine, and 145 to 197 ms on separate ones.

## The roofline

The p99 is set by a grant that stands behind a revocation in a tenant that every host holds. Its path:

| step | how often | least cost, one machine | separate machines, round trip R |
| --- | --- | --- | --- |
| The client's request and its answer | 1 | 0.3 ms | R |
| A durable commit, and word of it to the followers | 3: the change, the floor, the confirmation | 1.2 ms each, 2.3 at p99 | 1.5 R more each |
| A wide round: controller, relay, host, relay, controller, leader | 2 | see below | 2.5 R more each |
| Waiting for the round that is out | up to 2 | up to one round each | the same |

| one wide round | 4,000 hosts, 3 senders | 20,000 hosts, 4 senders |
| --- | --- | --- |
| A sender's cycles: two seals or opens a host, at 1 µs for both in a bare trial | 1.3 ms | 5 ms |
| A sender's system calls: one datagram each way for a rack | 34 and 34, in batches | 125 and 125 |
| A sender's bytes: 110 a host, and the edits | 0.2 MB | 1 MB |
| The hosts' system calls: a receive and a send each, and two more at the relay | 16,000, or 45 to 100 ms of CPU | 80,000, or 220 to 500 ms |
| The same on 32 shared cores, with no apply | 1.5 to 3 ms | |
| The bare trial's p99 for a round, with no policy | 8 to 14 ms | |

A trial with no policy work put the floor at about 25 ms on one machine. On separate machines the round trips alone are 10.5 R, so 21 to 31 ms at the 2 to 3 ms that these machines had.
With a round of 5 ms for a sender and two waits, the floor there is about 35 ms at 4,000 hosts, and 55 ms at 20,000.

## The options

Commit 8106be2 has all of them, behind `PALISADE_TRIAL`; it is merged without its changes. Each ran by itself against the chosen design, on three groups of separate machines at once
(a driver, 3 controllers and 8 machines for hosts, of 8 cores each, on shared hardware; round trip 2 ms). `kestrel-peak`, 15 s, seeds 300, 312 and 324. Hosts used 20 of their 64 cores.

| | p99, ms: each group | median | p50, median | updates a second | controllers' cores |
| --- | --- | --- | --- | --- | --- |
| **Chosen**: self-clocked, relays, shared edits, scoped | 78, 86, 76 | 78 | 30 | 296,000 | 5.6 |
| The same again, 13 minutes later | 58 | | 24 | 328,000 | 5.1 |
| A fixed gap of 10 ms (`gap10`) | 79, 93, 76 | 79 | 24 | 261,000 | 5.5 |
| A fixed gap of 32 ms (`gap32`) | 91, 93, 96 | 93 | 25 | 142,000 | 5.2 |
| Direct sends with `sendmmsg` (`direct`) | 106, 132, 184 | 132 | 52 | 233,000 | 6.3 |
| Whole tenants: every host of the tenant is woken (`whole`) | 79, 113, 107 | 107 | 36 | 437,000 | 6.0 |
| A copy of the edits for each host, through the relay (`unshared`) | 55, 91, 66 | 66 | 27 | 301,000 | 5.7 |
| A large tenant's narrow changes skip the round (`narrow`) | 72, 79, 106 | 79 | 31 | 290,000 | 5.6 |
| Confirming ahead of the last commit (`soft`) | 63, 78, 89 | 78 | 27 | 306,000 | 5.6 |
| Sending a floor while it is being logged (`early`) | 80, 86, 163 | 86 | 32 | 318,000 | 5.8 |
| Both of those | 74, 89, 77 | 77 | 31 | 314,000 | 5.7 |
| Chosen, with each rack spread over all machines (`spread`) | 89, 148, 115 | 115 | 40 | 213,000 | 5.4 |
| 0.2.3 | 210, 230, 197 | 210 | 99 | 109,000 | 6.2 |

| with 0.1% loss (`kestrel-lossy`) | p99, ms | median |
| --- | --- | --- |
| Chosen | 104, 138, 94 | 104 |
| `gap32` | 137, 165, 141 | 141 |
| `direct` | 108, 212, 132 | 132 |
| `whole` | 96, 133, 117 | 117 |
| `soft` and `early` | 84, 135 | |

Every run kept every promise. The same build moved from 78 to 58 ms within a quarter of an hour, so a difference under 20 ms here is not one.

## What was chosen, and why

- **Self-clocked rounds.** They beat a 32 ms gap by 15 ms clean, and by 37 ms with loss. A 10 ms gap is as good at this size, but is wrong for an idle cluster, which would wait, and for 20,000 hosts, whose round takes longer than that.
  The price is that rounds use what CPU there is: twice the updates of the 32 ms gap, for 0.4 cores of the controllers and 6 of the hosts.
- **Relays.** They save 54 ms, and 28 with loss. With a rack spread over all machines they still match or beat direct sends (115 against 132), though every hop then crosses the network.
  The bench keeps a rack on one worker, as a real rack is behind one switch. That is worth 37 ms here, and is a change of the bench, not of the product.
- **Scoped delivery** saves 29 ms, a third of the updates and 4 of the hosts' cores. The earlier trial in [scoped-delivery.md](scoped-delivery.md) found nothing, because the gap hid it.
  The expected saving was three quarters. It is less because a change of a 20,000-member group comes every 25 ms and concerns every host, and then carries all that was held back.
- **Shared edits** gain nothing at this size, and may cost a little, since each host hashes and opens a second message. They stay for the bulk load (24 s against 40) and for [20,000 hosts](../measurements/five-times-kestrel.md), which cannot run without them.
- **`narrow`** gained nothing, and went.
- **The early floor** can save one commit of three, 3 to 4 ms, and that is lost in the noise. It also sends more, since a host may be woken once for the floor and again for its commit.
  The trial is not even sound: an acknowledgement names a version, and the trial assumes that every update after the leader's message holds the floor. Making that true needs floors in acknowledgements. It went.
- **Confirming ahead of the last commit** saved 3 ms at the median and nothing that shows at p99. What it says is true, since the hosts have the change whoever leads. But a client could be told *enforced*, and then read *committed*
  from another controller, or from a new leader that has not heard the hosts yet. That takes a confirmation back, so it went.

## Wrong guesses

- That the controller's cost for a host was the cipher's. It was cache misses: an AES key schedule for each host and each direction, and a host's record behind three pointers. See [link.md](link.md#the-cipher).
- That the tail was the rounds'. Small tenants never wait for one, and their p99 is three quarters of everyone's. The tail is stalls that all changes share: the collector, and virtual cores that wait for real ones.
- That huge pages would not matter. On the first cluster they alone took 46b4184 from 92 / 244 ms (p50 / p99) to 51 / 153, where 0.2.3 had 124 / 249 without them.

## The last timings on separate machines

cbae1dc and 0.2.3 in turn, 30 s each, on a driver, 3 controllers and 7 machines for hosts. Neighbours took up to 31% of a machine, more than in the trials above.

| seed | cbae1dc: p50 / p99 / small tenants' p99 | with history off | with 0.1% loss | 0.2.3 |
| --- | --- | --- | --- | --- |
| 7101 | 38 / 133 / 104 | 41 / 116 / 99 | 42 / 127 / 86 | 111 / 236 / 218 |
| 7102 | 33 / 219 / 168 | 28 / 106 / 78 | 34 / 111 / 66 | 87 / 252 / 216 |
| 7103 | 39 / 109 / 83 | 51 / 162 / 134 | 33 / 105 / 63 (seed 7104) | 99 / 293 / 239 |

The runs with loss beat those without, which shows what the noise is worth. A day earlier, on quieter machines with a round trip of 1 ms, 219d4b3 had 13 / 33 / 24 on 3.75 cores, beside 0.2.3's 41 / 105 / 63 (one run each).
At 6,000 changes a second p99 was 179 ms with nothing refused. At 9,000, 1.2% were refused.
