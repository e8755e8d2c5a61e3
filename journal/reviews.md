# A review of the changes after 0.1.0

The changes since 933fd0a were read against the promises by someone who wrote none of them. No fault of safety was found: no packet wrongly allowed,
no revocation confirmed early, and no data lost. The poller, the pumps, snapshot format 2, the waiters and the throttle were only read.

## Checks that were altered

| alteration | verdict |
| --- | --- |
| The simulation's slow loads stop moving a tenant of over 100 pieces (seed 4116685) | **Stands.** It changed a workload after a failure, but what failed was the simulation's own 5 s to recover, in pieces of 40 bytes. A hundred real pieces are 13 MB. Without the cap, none of 65,000 seeds failed in that way. |
| The check of the return takes snapshots for service (seed 3004657) | **Too loose, and replaced** in 25a6fe6. One piece excused the host for the life of its connection. It now has a second from its last piece. |
| The audit's item 3: one barrier behind one stopped host | **Strict.** Two hosts in one fault still earn two barriers, and rightly: one may have acknowledged the first. A host counts if it ever had the tenant, as before. |
| The audit's item 4: no excuse for a host that its controller got fenced | **Strict.** The excuse is gone. But a slow load is recorded as a fault of the host, so a fault of the controllers during one excuses it, and its revocations are not timed. The guarantees list that fence as a gap. |
| The throttle's limits, loosened after they failed | **Partly taken back** in a2bd56d. The tests run on a simulated clock. In 25 runs the runaway had 3,954 to 4,070 served and the heavy tenants a p99 of at most 81 ms, so 3,000 and 250 ms are back. The controllers' balance was 2.6 to 2.7, and the limit is now 3; nothing promises the first guess of 2. Small tenants' 53 ms misses the guess of 30, and the limit of 75 is inside the aim of 100. |
| `TestFormat1` became `TestStoredFormats` | **As strict.** The old log and snapshot are untouched, and must give the same bytes. A field that packing left out would cancel out there, and another test covers that. |
| The test of silent hosts was rewritten for the pump | **Looser in one point, and mended** in 43819eb. It called the sweep itself, so a pump that never swept would have passed. |
| A rebooted kernel host | **No check changed.** The product now takes its first lease later, by up to 3 s. |
| The bench does not retry a 429 | **Stricter for latency,** since a refusal counts as never enforced. A refused change cannot break Bounded wait, so "every promise held" under overload speaks only of accepted changes. |

The review altered one check itself, in d6ff481. Seeds 5204262, 5222754 and 5234741 failed the check of the return, with or without the review's change to the witnesses' tries.
It looked at one instant, in which a host was following a later summons. A host whose lease a replica has renewed since the return now gets one more second for that move.

## Faults found

Each has a test in `replica` that failed first.

- **A VM was `running` while its host denied its tenant.** After a load of over 6.4 s its grant is confirmed, and its host now keeps its lease, so nothing held the status back.
  Since 27b4a66 the agent withholds the report until the load has ended.
- **A witness took 117 s to reconnect to controllers whose reads took 700 ms,** where any other host took 0.7 s. It gave a greeting 600 ms at most, but for one try in 251, and
  controllers that slow summon no one. No host can be fenced while the witnesses are away. Since ff3cee5 the seats take turns at a patient try, one in 29 each, and it takes under 20 s.
  A panel of one or two has no seat to spare, and keeps the old pace.
- **An outage just after a summons kept every witness waiting for 3 s** (seed 5310133 at d6ff481). A summoned try had no short limit, since the next summons was to end it. It now ends 600 ms after the last one.

With all of these, the 25,000 seeds from 5400000 passed, and no healthy host was fenced.

## What stays

Bounded wait was promised at 1.5 s of suspicion unless over 5% of the hosts are quiet. A leader whose reads take over 250 ms, or that does not hear the witnesses promptly, now waits 30 s as well.
The guarantees call such a leader not stable. That narrows the promise, in return for never fencing a healthy host for its controller.
