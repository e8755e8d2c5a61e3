# Billing a time that no controller watched

**The problem.** [Outages lost their hours](../bugs/usage/outage-lost-hours.md), though hosts keep records. Only the last option was built.

| option | judgement |
| --- | --- |
| Keep the meter through a blink, and take the hosts for unseen | It is exact for a survivor. It does nothing once all have stopped, and a follower that was only cut off would misdate what it had missed. |
| Rebuild the time from the log's replay | A replay comes in large batches, and a stopped clock dates its commands by a guess. |
| A leader with a short disk hands over | Equal disks fill together. |
| **The lesser of both ends, and the hosts' lists** | Chosen. One mechanism serves every cause, and it is the one that a restore's review uses. There is one question for each host, and not for each VM. |

Nothing counts twice, since a report takes the most that any span says of a second. A time of over an hour is still not claimed, so that other sheets may turn up there. The next sheet reaches back into it instead.

A host may list a guest whose deletion it has yet to hear of. So a VM that the state lacks counts only while it ran under a lease.
Wall clocks that were 100 days fast would bill every disk for 100 days. So a long time that no steady clock counted gets only what hosts saw.
