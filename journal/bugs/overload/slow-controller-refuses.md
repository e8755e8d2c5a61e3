# A slowed controller refused writes

[Bug 79](../../bug-numbers.md), and the part of [bug 74](../../bug-numbers.md) about a follower's fault. A model tester of the bench found it.

**How it showed.** At the peak, a leader that was slowed by 150 ms refused 1,064 writes after 3.4 s, half of them revocations. We saw the same with 400 hosts, and with a slowed follower.

**Cause.** The leader handed over within a second, but stayed a slow follower. Its commits took 300 ms, so its window fell to 32 requests, and it served 70 writes a second.
Clients had given it 700 before they left it. Those waited for 3 or 4 s and then got 429, which blames the caller, and sends nobody to the two idle controllers.

**Fix.** Voters already time each other, to decide who should lead. One that needs 200 ms or more for a commit, and hears of another that needs under half its time, is *outpaced*.
It answers 503 `unavailable` to a write that has waited 100 ms in its line, or that it would refuse. Clients take that to another controller. It still serves what need not wait.
At first a replica with no vote was not timed, so a slow one still refused. It now exchanges the same probes with each voter.
On real programs, one that was 150 ms away gave no 429 in place of 2,588.

**Tests.** `admission`: `TestASlowControllerSendsItsLineToTheOthers`. `consensus/core`: `TestOnlyASlowVoterIsOutpaced`, `TestAReplicaWithNoVoteIsOutpacedOnlyWhileItIsSlow`. Each fails with its fix undone.
The workload `slow-controllers`, cut to 100 hosts, 700 changes a second and faults of 7 s, kept every promise on 4 cores and refused none of 32,508 changes. It has not been run at full size since the fix.

**Cost.** Such a write is in doubt to its client, though it was not applied. A client that knows only the slow controller gets 503 where it got 429, and sooner.

**What is left.** Controllers that are all slow have no one to send to.
A killed or paused follower's load goes to the others, and if they lack the CPU for it they refuse the busiest tenants.
The bug's other two sightings, a bystander's 254 ms as a rack was cut off and a create of 8.4 s on a paused host, were not traced.
