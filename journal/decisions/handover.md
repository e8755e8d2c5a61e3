# What a controller's stop or loss costs

This supersedes the times under "Elections" in [the store](store.md#elections).

## The problem

With the leader killed at peak, the slowest change took 1.4 s, though an election took 0.3 to 0.5. A clean restart had not been measured. The goals were 0.7 s and 200 ms.

A run of `leader-killed` on 400 hosts showed where the rest was. Its slowest revocation took 482 ms, and its slowest change, a VM's creation, 1,213.

## The parts

| part | cause | change | gain by itself |
| --- | --- | --- | --- |
| Noticing a kill | Only a timeout was used. | A connection that ends is dialled again once, and a refusal starts the election. | In the core's simulated world, 35 ms (longest of 100 seeds: 50), against 360 (950). |
| Noticing silence | The timeout was random, from 300 to 500 ms, and the first to time out might lack entries. Equal draws split the vote. | All campaign after 300 ms. In that campaign each gives way to a longer log, and then to a lower id. | 315 ms (330), against 360 (950). Five voters that lose two, just after a third has caught up from a restart: 315 (335). All 400 seeds took one term. |
| Votes | They went by a connection that two followers seldom use, which might have to be dialled, or be dead since a restart. | They go with the probes. | Not timed. |
| VMs' reports | One that the change of leader lost waited for its host's next renewal, a second later. | A new leader is given the last 700 ms of them again. | With the first row, the slowest change of a small run went from 1,213 ms to 105. That run was at half the size, and had few creations. |
| Clients' commands and reads | These were already repeated for a new leader. | None | |
| Hosts' heads | A new leader waited up to 200 ms for followers' next report. | They report at once, and repeat their open requests for leases. | Not timed apart. |
| Racks | They moved after about 100 ms of silence. | They move on a refusal, or when their controller says that it is leaving. | A killed follower: 138 ms to 65–76. A stopped one: 164 to 60–93. Lanes came between these runs too. |
| A stop | The loops ended before the requests, which then waited out 300 ms. | The loops run until the requests have ended. | Not timed apart. |
| A start | The kernel accepted connections while the snapshot loaded, and through the second of silence. | They are refused until the controller has caught up. | Not timed apart. |
| The client | It gave a silent controller eight times as long as the quickest took to say that it was ready. That one had waited for the election. | It asks the quickest again, and counts the silence during the election. | Most of 2,371 ms to 526–640, by arithmetic. |
| The client, again | Calls under 100 ms old were not moved with the others, and a comparison could be put off for a second. | They are, and a busy controller's sudden silence starts one. | Not timed apart. |

## The result

The slowest change in ms, at 4,000 hosts (3,480 of them stubs) and 2,000 changes a second, on a quiet 32-core machine and fresh seeds. Every promise held in each run. The old build ran once.

| fault | f28acb7c | af13c3b7 |
| --- | --- | --- |
| A follower is stopped | 164 | 60, 93, 61 |
| The leader is stopped | 422 | 109, 120, 82 |
| That whole run, with both returns | 437 | 130, 139, 113 |
| A follower is killed | 138 | 65, 73, 76 |
| The leader is killed | 651, and one refusal | 104, 93, 135 |
| The leader freezes | 2,371 | 526, 640, 633 |

A run with no fault had a slowest change of 151 ms.

## Needless elections

A refusal is only a hint: a voter that gets a false one sends a pre-vote, which the others ignore. A fixed 300 ms is the old least timeout, but the old median was 360, so a leader that stalls would have been deposed a little more often.
So followers now allow three times the longest silence that a leader has lately survived, up to 500 ms.

Rivals give way only in the first campaign. The best one may be deaf, and would otherwise block every election.

## Weighed, and not built

| option | why not |
| --- | --- |
| Dial a leader after 150 ms of silence, and depose it if its kernel does not answer | It would save 100 ms. But a stalled virtual machine looks the same, and clients need 450 ms anyway. |
| A datagram that tells hosts that their controller is leaving | A host already asks whoever last updated it. |
| A note at a clean stop, so that a voter is sure as soon as it starts | An image of the stopped machine has the note too. Restored later, it would vote with an old disk. |
| A token for one use, which the peers hold in memory | Two majorities of five may share only the restarted voter, so each could accept the token once. |

So a voter does not count from its start until it has caught up. The two that are lost with a zone may have the only other copies of an entry, and no rule can be safe without them.
