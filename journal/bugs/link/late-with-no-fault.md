# With no fault, a change was half a second late

[Bug 76](../../bug-numbers.md). Found by the simulation before release 0.3.0, and left untraced.

**How it showed.** In seed 970005058 at 4abb9fc a packet passed 513 ms after its revocation. In seed 143005485 at 0.3.1 a change waited 455 ms. Both lose 1% of datagrams. We traced each datagram.

**Causes.**

- *970005058.* Host-9 lost one piece of a round. Its sender repeated the round while another replica stepped in with the same edits. Every piece of both arrived, but the host counted bytes and not places, so it opened the edits with a hole in them.
  Different edits threw each other out instead. Three replicas then spoilt each other's repairs for 350 ms.
- *143005485.* With one controller, host-8 missed a round and its first chase. The back-off had doubled to 200 ms, and held back a newer change too.

**Fix.** A host assembles up to four sets of edits at once, by offset, so a repeat also fills holes. While few hosts owe an answer, the first eight chases are at most 100 ms apart.

**Tests.** `TestPiecesOfTwoSendersMayMix`, `TestAFewLostUpdatesInARowCostARetryAtMost`.

**What each gains.** Times from commit to confirmation in ms, of 4,400 changes on 14 hosts, with up to 10 ms each way and 1% loss.

| | three controllers, updates of 40 bytes: p99.9 | over 250 | one controller, the product's size: p99.9 | over 250 |
| --- | --- | --- | --- | --- |
| Before | 368 | 90 | 299 | 12 |
| The assembly | 313 | 53 | 299 | 12 |
| And the chases, on a later commit | 345 | 48 | 247 | 4 |

**What is left.** Each loss in a row still costs a chase, so enough of them can make any change late. While over 16 of a replica's hosts owe an answer, the back-off is as it was, to spare a slow fleet.

**Cost.** A host may keep four unfinished sets of edits, 1 MiB. A dead host gets a few more datagrams. The protocol is the same.

## Messages lost between controllers

Ten of 20,000 seeds at ee07058 had a change that waited 290 to 480 ms. In each, two or three messages between controllers were lost.

| seeds | cause | fix | test |
| --- | --- | --- | --- |
| 270107966, 270111855, 270113431, 270115964, 270116401, 270120507, 270121021, 270121479, 270122243 | A host's pull waits for a linearizable read. A follower asked again only after 150 ms, and all later reads waited behind the lost one. | It asks again at each tick, 25 ms. | `TestALostReadCostsATick` |
| 270114236 | A follower passed an acknowledgement on, and shared it later. Both were lost. The leader had others step in, but the host's answers were no news to them, so the leader waited for the next share. | When the leader names a host as stuck, a follower that knows better says so in its reply. | `TestTheLeaderIsToldAgainOfAnAcknowledgementThatItMissed` |

The checker is unchanged, and allows no time for a lost message.

**What is left.** The leader does not name a host that is only loading a tenant. If the word that a load has ended is lost on its way to the leader, a grant waits for the next share, up to 200 ms.

**Cost.** A replica whose read is unanswered sends 40 small messages a second, and each costs the leader a round of heartbeats. A beat's reply may hold up to 256 more acknowledgements. The protocol is the same.

## One lost report in each of a change's two steps

This is open, as a second cause of `rare-late-change`. Seeds 2828 and 4149978 at 1dcef46d have a change that waited 260 and 284 ms, where 250 are allowed. We traced each message.

No datagram to or from a host was lost, and every host acknowledged within a few milliseconds. Each change both revokes and grants, so the leader waits for acknowledgements twice.
Both seeds lose 1% of messages between controllers, and in each step one follower's report to the leader was lost.

| seed | first step, ms | repaired by | second step, ms | repaired by |
| --- | --- | --- | --- | --- |
| 2828 | 130 | the leader naming the host as stuck | 125 | the follower's next share |
| 4149978 | 136 | the same | 144 | the reports of the next change |

A report is sent once. The leader names a host only after 100 ms, and looks every 50 ms, so one loss fits the limit and two may not.

**Not the cause.** With e1d01280 undone, which changed how a host asks for its lease, both seeds fail with the same versions and times.

**Not tried.** A follower could repeat its latest reports in its reply to each beat, which would make a loss cost 25 ms. That adds to the leader's load in a large fleet, and was not measured. The checker is unchanged.

**Test.** `TestKnownTwoLostReportsMakeAChangeLate`. With one loss or none, its change is on time.
