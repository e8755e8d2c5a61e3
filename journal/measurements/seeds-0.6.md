# Fresh seeds of the simulation, on 0.6

These are seeds of [the main simulation](../../docs/contributing/simulation.md) that no test uses. A seed replays only on its own commit.

| commit | first seed | seeds | changes | packets | seeds that failed |
| --- | --- | --- | --- | --- | --- |
| 5c23593c9 | 61000000 | 28,615 | 2,961,314 | 82,090,169 | 4 |
| de6fecfa4 | 62000000 | 60,000 | 6,193,479 | 172,511,790 | 7 |
| d8a7f7942 | 63000000 | 40,000 | 4,148,401 | 114,897,886 | 5 |

The first run finished five batches of 5,000 seeds, and was stopped after 3,615 of the sixth.

No seed wrongly allowed a packet or lost a change.

## The failures

| seed | what failed | what it was | what was done |
| --- | --- | --- | --- |
| 61004355, 61015260, 61015318 | The faults never ended. | It was a gap in the simulation, which waited for a controller to halt after a misreading, though a snapshot had replaced its state. | 7e30402c0 ends the fault with the snapshot. |
| 61026919 | A change waited 6.6 s for a deaf host, where the bound is 5.5 s. | It is a bug of time in the product: [old replies hide a host's deafness](../bugs/leases/old-replies-hide-deafness.md). | It is the known issue `deaf-after-missed-renewals`. |
| 62001160 | A controller would have called a change enforced during a restore's hold. | It was a gap in the simulation, which made a fault that the product cannot have. | The simulation no longer misreads a restore. |
| 62017069 | A change waited 262 ms with no fault, where 250 are allowed. | It is the known issue `rare-late-change`: [a follower's report was lost in each of its two steps](../bugs/link/late-with-no-fault.md#one-lost-report-in-each-of-a-changes-two-steps). | Nothing. |
| 62023651 | A change waited 6.2 s for a stuttering host, where the checker allows 5.25 s. | The checker is stricter than the promise, since it is not told of vouches that make no lease. | Nothing, so a like seed will fail again. |
| 62028275 | A restore's hold never ended. | It was a hang in the product: [a cold host never asked for new keys](../bugs/restore/cold-host-never-asks-for-keys.md). | It is fixed. |
| 62031565 | Two hosts were written off, though no witness seemed to know their fences. | It is a gap in the checker, which cannot open what a host sends under a revoked key. | Nothing, so a like seed will fail again. |
| 62044932 | A controller showed results that were not the log's. | Two voters of three misread one command alike, which the design does not claim to survive. | Nothing, so a like seed will fail again. |
| 62056812 | A controller would have called a change from before a restore enforced, one advance early. | It is a gap in the simulation. That controller still showed a state from before the restore, which [none can in the product](#the-misread-restore). | Nothing, so a like seed will fail again. |
| 63004097 | A slow host, whose pulls were slow too, shed a tenant that had not been behind for a second. | It was not traced, so it may be the product or the checker. | It is a lead in the known issues. |
| 63024761, 63025015, 63026324 | As 62056812. | The same gap. A trial build showed that each controller's state was from before the restore. | Nothing. |
| 63031095 | As 62044932, and the faults then never ended. | Two voters of three again misread the same command. | Nothing. |

## The misread restore

The simulation stands in for a restore by sending that command through the running log. In seed 62001160 one controller misread it, and an advance that the leader had planned just before was logged just after.
The other controllers were held, and ignored the advance. That one applied it, and would have [answered from it](../decisions/fewer-trips.md#the-answer-comes-from-the-advance).

The product applies a restore once, to a backup, before any controller runs on it. No advance can be on its way then, and no controller has a state from before it.
The only other hold is an upgrade's, which does come through the log. But a leader plans no advance before that command, nor during a hold. That was checked by reading the code, and not by a test.

On its own commit, with only that change to the simulation, the seed passes. The controller then misreads the next command, and halts.

## Vouches that make no lease

In seed 62023651 the agent of a witness ran for a moment every 1.2 s, and lost a third of its datagrams. It could use no new grant, so it asked the witnesses, and heard some of their replies.
One vouched for it at 20.62 s, and another at 21.81 s. It never held a majority of vouches, but the leader could not know that, since the host's own seat might have made the third. Its session was written off at 25.79 s, a lease after the first of the two.

[Bounded wait](../../docs/guarantees.md#bounded-wait) counts from the last vouch, and the change was confirmed 3.3 s after that. But the simulation records a vouch only when it extends a host's lease.
Recording every vouch would also excuse those for a deaf host, and so would have hidden seed 61026919. The checker is therefore unchanged.

## A witness's word under its revoked key

In seed 62031565 both hosts were revoked, and fenced at versions 58 and 59. One was enrolled again, but still had its old link key. Under that key it said that it had been revoked by version 61, and so vouched for nobody.
A replica [hears that word](../bugs/leases/revoked-witnesses.md), and one seat of two is enough. The simulation listens only with a host's newest key, and missed it. In a trial that also listened with the earlier keys, the seed passed.

## Two voters misread one command

In seed 62044932 one controller misread version 146, told the others its hash, and was wiped. Another had been paused meanwhile. It was the next to misread, and its next command was also version 146.
The simulation's misreading always gives the same result, so the two hashes were equal and made a majority. The third controller, which was right, halted.

A result counts once most voters have repeated it, so no check can catch that. When the second controller was made to misread version 147 instead, no false result was shown, and the seed passed.
