# The record's unexplained complaints

[The record](record-0.5.md) is a load and a checker that import nothing of Palisade. A run of its edition for 0.4.0 once delivered two packets that its model forbids, dropped one as a floating address moved, and accepted a change that named a group which its model lacked.
That run was not kept, so its own packets cannot be judged again. New runs showed all three kinds, and each was a fault of the model.

## Method

Commit 640fa895 ran under the plan `overlap` with seeds 2 to 9, and with 11 to 13 under four more moves of floating addresses a second for each tenant. The load's lists of blocks asked for `cover_own_vms`. The 32 cores had a load of 50 to 200 from other work.
The 11 runs had 395 faults, 117,710 writes and 10.9 million packets. Each kept record was judged by the old model, and then by [a mended one](record-0.6.patch).

| complaint | old model | mended |
| --- | --- | --- |
| An accepted change was impossible. | 15, in 8 runs | 0 |
| A delivered packet was forbidden. | 28, in 2 runs | 0, of 2,817,583 |
| A packet that No needless drop covers was lost. | 15, in 1 run | 0, of 772,693 |
| A packet was lost under a grant that a later change had overtaken. | 64, in the 3 runs with more moves | 0 |

The mended checker caught all 28 ways of spoiling the record of seed 13.

## Where the model was wrong

| the model | the product, and where that is promised |
| --- | --- |
| It refused a list of rules with an entry that had ended and named a deleted group. It then skipped the whole change, so it lacked that change's groups and rules. Later changes that named them seemed impossible, and packets seemed forbidden or lost. | [An entry whose `until` has passed counts as not listed](../../docs/tenants/blocks.md#expiry). In seed 2, version 24568 made group `x2` beside such an entry, and version 24786 named `x2`. |
| It owed a grant's packets once any later change was confirmed. Detaching an address is such a change, and is confirmed quickly. | A revocation never queues, and [No needless drop](../../docs/guarantees.md#promises) covers only flows that every unconfirmed version allows. In all 64 cases, every later change that was confirmed granted nothing. |
| `keep_expiry` gave an end to a rule that the group had for good. | It never shortens a rule, as the API's reference says. |
| It dated a `ttl` no earlier than the request, by its own clock, and was a millisecond off. | Lives count on [the cluster's clock](../../docs/operators/time.md). The model now takes the trail's date, which another check bounds. |
| An expiry ended the rules of every group. | It ends those of the groups that the leader saw, and the next one ends the rest. The bounds on each rule's end still apply. |
| It dated an `apply` by comparing details that included descriptions, never found a match, and took the latest date. | This was a slip in the checker. |

## What is left

These complaints are all of time, and the machine was starved. None is of a packet that passed after its revocation was confirmed.

| complaints | what was seen |
| --- | --- |
| 607 late changes, and 569 packets over 250 ms after a revocation's commit | Those that were looked at were beside a flood, a fault of the leader or an agent's restart. They fit `starved-controllers` and `api-flood`. |
| 39 readings of a fenced host, and 28 of an `unknown` VM | Each followed an agent's restart. In three logs, the new agent's first line came 3.4 to 4 s after its start, and the promise covers 2 s. |
| 143 requests with no answer, in one stretch of 3.5 s of seed 12 | All controllers shared one disk. No leader changed, and nothing was logged. The cause is not known, so this belongs to `untraced-delays`. |
| 17 reads of one block, whose end had moved by 1.06 s | Its commit lay in that stretch, and [such an end is moved](../../docs/tenants/blocks.md#expiry). The model does not know that yet. |
| 2 VMs that the rig found 0.35 and 0.48 s after they were reported as started | The rig's own process stalled for 0.14 s and more at both times. |
