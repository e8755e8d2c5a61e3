# A change took 14.2 s when a third of the racks lost power

Found by the bench's `zone-rows`, in [one of three runs](../../measurements/release-0.4.0.md#faults-at-b2912c63) at 4,000 hosts. No logs were kept. **It is traced, and stays open.**

**Cause.** The racks that lost power held three of the five witnesses. The leader cannot tell dead witnesses from ones that still vouch, so no lease is written off until they return.
They have then forgotten their vouches, so a whole lease is waited from their return. That is the fault's 8 s, and about 6 s more. A random third of the racks holds most witnesses about one time in five.

**Evidence.** The bench now says how many witnesses a fault has hit. We repeated that fault ten times in one run: 33 of 99 racks and the leader, for 8 s, with 198 hosts, five controllers and 100 changes a second, on two cores.
The run was inconclusive about time, since the machine stalled, but the two kinds of round are far apart.

| | witnesses lost | p50, ms | p99 | slowest |
| --- | --- | --- | --- | --- |
| Nine rounds | 0 to 2 | 1,512 to 2,345 | 5,909 to 6,638 | 5,985 to 6,729 |
| One round | 3 | 9,481 | 13,420 | 13,630 |
| The run at 4,000 hosts | not recorded | 9,604 | 13,993 | 14,207 |

**Rejected, on paper.**

| option | why not |
| --- | --- |
| Write the leases off without those witnesses | If they are only cut off, they and their racks go on passing packets that are confirmed as revoked. |
| Store every vouch on disk, so that a returning witness remembers | It saves only the wait after the return, so a fault of over 8 s would still miss the goal. |
| More witnesses | Nine would make it one time in seven, and every request in an outage dearer. |

Bounded wait is promised only while most witnesses are up, and the checker follows that. The goal of 8 s for any third of the racks cannot be met. It is met for a zone, since the witnesses are spread over zones.

**Tests.** `TestKnownRacksWithMostWitnessesHoldABarrierPastTheirReturn`, and `TestRacksWithAMinorityOfWitnessesHoldABarrierNoLongerThanOneHost`.
