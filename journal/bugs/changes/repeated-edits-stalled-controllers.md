# Repeated edits of one large object stalled the controllers

Found by a test of the limits, on the real programs. `BenchmarkRepeatedEdits` found the last two rows.

| change of 5,000 edits | cause | before | after |
| --- | --- | --- | --- |
| delete and put a list that 10,000 groups name | its referrers were listed and sorted for each deletion, and only then was it seen to be back | 10.7 s in the applier | 9 ms |
| delete a list of 50,000 entries | weighing compared the stored list for each edit, before the request was charged | 4 s | 1 ms |
| set the rules of a full group | the same, for its rules | 743 ms | 3 ms |
| suspend and resume a tenant of 20,000 VMs (operators only) | each edit lists all its VMs | 5.4 s in the applier | refused after 26 ms |

**Fix.** A deleted peer is judged once, and not at all if it is back. A list is weighed by its last edit, and a group's set by its first. Weighing a change of several edits is charged by its processor time, and is not done for a payer who is over budget. Planning [counts its steps](../../decisions/edits-of-one-change.md).

`Editor.deleted` stays. The net diffs do not have a group or a list that one change both makes and deletes, and a rule of that change may name it.

`explain` had the same mistake: it read a list from its start for each rule that matched. It now words one reason, and `Networks.Holding` is a binary search for each length of prefix. With 3,200 rules on a list of 50,000, an answer takes 20 ms, where it took 600.

**Test.** `TestRepeatedEditsGoThroughAStoredObjectOnce` and `TestPlanningStopsAtItsMostSteps` in `state`.

**Cost.** Two readings of the thread's clock, a look at the meter and a pass over the edits, for each change of several.
