# A lost zone's leases were written off after 26 s

A region of 12,000 hosts [lost a zone on separate machines](../../measurements/separate-machines.md#a-zone-is-lost). Its leases should have been written off about 5.25 s after the election. That took 9 s in one run and 26 s in the other.

**[A later page](../../decisions/large-zone.md) supersedes what is open here.** It fixed the first cause, repeated the run, and found a greater one: the chases of dead hosts.

## What the logs show

| seconds after the election | first run | second run |
| --- | --- | --- |
| The zone's hosts are fenced | 4.5 | 4.2 |
| The leader hands over, since its commits are slow | 8.2 | 12.6 |
| Their leases are written off | 7.6, and logged again at 9.2 | 25.5 |

The rest is from the second run.

- The fences were on time. So the leader was not being patient, and the wait was between the fence and the loss, which needs the witnesses' word.
- As the fences went out, a machine of surviving hosts went from about 3,000 packets a second to 21,000, and from 7 MB to about 20. It stayed near 20 MB for 15 s.
- From 4 to 8 s after the fence, about 5,000 hosts warned that ten requests in a row had brought no grant that they could use. None lost its lease, so the witnesses were vouching.
- **All three surviving witnesses gave that warning too**, 2 s after the fence. One gave it again just after the loss, so it had been served at some time between.
- No controller or machine of hosts dropped a packet at its interface or its sockets in those 15 s.

The logs do not have the witnesses' heads. That they were late for the reasons below is inferred from the code.

## The causes

1. **Every host is told of every fence.** One takes 6 or 7 bytes, so 4,000 take nearly all of an update's 28 KB, and leave no room for a partial update. All 8,000 survivors then pull. Each pull takes two turns, and brings only the smaller tenants' changes, so more pulls follow.
2. **The witnesses queued with them.** A replica serves first the pull that has had least. So a witness's second turn waited behind every first turn, including those that came later.
3. **A witness acknowledged a fence only once it had all its tenants' changes up to it.** It had stopped vouching by then, but the leader was not told. A zone's loss can leave just the three witnesses that a fence needs, so the slowest tenant of the slowest witness set the time.

## The fix

| change | its gain by itself |
| --- | --- |
| A witness's pull of changes goes ahead of all others. | Among 2,700 hosts on one server of pulls, the witness has its answer after 0.4 s, against 19.3 s. That test assumes the slowest pace, with a round trip of 400 ms. The run's pace was not recorded, so the likeness to its 21 s proves nothing. |
| A witness names the head of its fences, apart from that of its tenants. | In the simulation, a witness that cannot get one tenant's changes no longer delays a loss beyond 1.25 s after the fence. Before, 2 of 4 seeds were later. |

Safety rests on the second. The lease model already lets a witness acknowledge a fence as soon as it knows of it, so the model is unchanged.
The new head must be checked against the log's starts, as the old one is: a witness may have its tenants from before a log was rolled back, and its fences from the part that was lost. A revoked machine's word gets no such check, so its new head is ignored.

## What was ruled out

| guess | why not |
| --- | --- |
| The leader took the hosts to be showing life. | It fenced them after 4.2 s. |
| The loss queued behind the applier. | Other tenants' changes were answered throughout, and the loss came 13 s after a quicker leader had taken over. |
| A witness's machine was starved. | The two machines were idle for 44% and 52% of the time, and the witnesses kept thousands of leases. Each shared one thread with over 100 hosts, though, and we have no figure for those threads. |

## What is open

- The first cause is [a known issue](../../../docs/known-issues.md). Survivors hold barriers while they pull, so changes can still be late once the zone is written off.
  Only witnesses need fences. Other hosts keep them so that any can take a seat at once, and could fetch them on being seated instead. Safety rests on that, so it needs the model first.
- The witnesses were already unserved 0.1 to 0.8 s before the fence. We do not know why. Every other chase of a dead host goes through a witness, and those go on until the loss.
- In the second run's later partition the fence itself came late, after about 10 s, and the loss 0.9 s after it. Witnesses were unserved then too, and such a witness disowns no host, which makes the leader patient. Serving them first should help, but no test shows that.
