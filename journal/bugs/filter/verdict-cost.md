# A verdict's cost grew with the window

[Bug 55](../../bug-numbers.md). Found by a model tester of limits.

**How it showed.** With one host paused, a few hundred edits made the kernel filter refuse allowed flows and reset connections. Denied packets then took a CPU
from other tenants, or stalled a userspace host. One `explain` held up every tenant's revocations for 4 s.

**Cause.** Both filters cut the window at every change of either VM, and searched all the rules that had ever lived in each piece. The kernel's also walked the VM's forms
afresh for each piece, and found one replaced rule for each pass over its tree. The Go verdict had no limit at all.

**Fix.**

- A verdict goes back from the head. A matching rule answers for every version since it and its memberships began (`Tenures`), so only a hand-over from one rule or membership to another costs a step.
  Rules that have ended are indexed by their end: in the kernel's tree, and by skew binary links in Go. A flow that the head denies is denied without the rest.
- In the kernel an open flow is judged only from the tenant's checkpoint, some 32 to 64 changes back.
- In Go a room keeps the head at which each costly flow was last allowed (`flow/allowed.go`), and judges only from there. Before, each packet paid, so one steady flow lost packets.
  That takes at most one entry for each of the VM's records, until the floor passes.
- Only a grant adds a hand-over. So `window_full` refuses a new rule once a tenant's groups have had 1,024 changes in the window beyond 16 each, and a join of a group that counts once its VM has had 256. Revocations are always taken.
- Both filters stop at 2^19 steps, and the Go filter now has the kernel's share of a CPU for each VM. `explain` stops reading a long window, and errs towards a warning.

**What is left.** A flow that moves between groups hundreds of times in one window is still costly once: in the kernel for each new connection, and in Go for each peer and port. Past its VM's share such a packet
is dropped as `flow_limit`, as one is under rules that defeat their index. With both at once a verdict may pass the limit, and is dropped too. These are about the longest windows that a controller takes:

| the flow's rule | steps in Go | new flows a second within the kernel's share |
| --- | --- | --- |
| is replaced 1,040 times | 2,100 | all |
| moves between two groups 528 times | 8,600 | 1,600 |
| moves round 16 groups of 200 rules 640 times | 90,000 | 60 |
| stays, and the VM changes one of 16 such groups 256 times | 212,000 | 250 |

`TestKnownManyFlowsThatAreHandedBetweenGroupsUseUpTheirVMsShare` shows it. By the table, a hand-over among 16 full groups costs the kernel some 400 steps, and 4,096 are free.
So to close it by `window_full` would leave such a VM about ten hand-overs, and needs a count of those for each VM. That was not built.
A rule could instead inherit the start of the one that it replaces in another group. That holds only for a VM which was in every group on the way, and only if each rule covers the next, so other hand-overs would cost as much as now.

A narrowing is refused from 400,000 edits on, since each adds a life to the window, and a verdict has 2^19 steps. An exact cure exists, and is not built.
A full window takes no grant, so each later version allows only a part of what the one before it did. A rule that is narrowed again may then take over the whole life of its last narrowing, and the window need not grow.
That takes a new op in the log's tables, the link and both filters, for a tenant that can still remove the rule.

**Tests.** `LongWindowsDropNothingAllowed` and `AFlowThatIsHandedBetweenGroupsLosesNothing` in the conformance suite, `TestOtherChangesAddNothingToAVerdict`, `TestLongWindowsAreJudgedExactly`, `TestAnOpenFlowPaysForALongWindowOnce`, and `turns_test.go`.
`TestARefusedVerdictChangesNothing` takes each filter to each bound, beside a Go filter that is spared the cost. The mutants `kernel-costly-*` and `flow-costly-reply-is-a-call` show that it gets there.

**Cost.** Those refusals, which begin once all controllers are upgraded. An unconfirmed change of a VM takes 80 more bytes in Go and up to 128 in the kernel, and one of a rule 24. If both sides deny a flow, the reason is now that of the newest version which denies it.

**Rejected.** A low cap on all edits would refuse a busy tenant whenever a host dies, though few of its changes concern any one flow.
