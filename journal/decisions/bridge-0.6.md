# The bridge of 0.6, and a release that ends its own log

**Problem.** The fixes of 0.7.0 change commands' results, so it cannot replay a log of 0.6.0. Worse, some logs stop 0.6.0 itself: a command that panics, and results that rested on a total which a load counts differently. The first bridge applies commands while its replica runs, so a port of it would have panicked or halted on just those logs.

| option | why not, or why |
| --- | --- |
| Gates in the live state machine | Every fix would keep its bug beside it. |
| Port the first bridge's overlay | It patches the state with a closing command and a flag, and has its own comparison of checks. A replay that must be tried again would need the replica restarted anyway. |
| End the log with a machine that applies nothing, then replay offline (chosen) | No command can stop the ending. The replay is the one that `salvage` uses, may be repeated, and compares checks by the core's own code. The state needs no patch, since the end is a string that is no command. |

The cost is that the replica starts twice. Three controllers on four cores answered 3 to 5 s after their start, and a lone one after 2 s. The snapshot is loaded once by the bridge and once by the controller, as before, and once more for each panic or guess.

**One copy of the code.** Packages `closing` and `replay` are live code, so the next release ships 0.7.0's `palisade-handover` unpatched. The bridge of 0.6 copies them into that release's tree, with one patch of the few lines that 0.7.0 also has. The price is that they must build in both trees while that bridge exists.

**A panic.** The replay begins again, with an empty command in that place. Recovering in place would have needed proof that the panic had stored nothing.

**Drift.** `Host.Used` is in no snapshot, and the log that caused its drift may be gone.

- Searching over hosts and amounts has too many candidates once one change places many VMs.
- Copying placements from the history would need a hook in the placer, and would not cover a refusal.
- Chosen: the history shows each resize of a moving VM. A controller had the drifts since its last load, so k of those give k + 1 candidates, and the log's 64-bit check picks the right one. If none fits, nothing is guessed.

No writer is answered before its check is logged. So after the last check every voter counts afresh, and they agree whatever snapshots they began from.

**Abstaining.** A voter that lacks the history cannot find the drift, and moving its data aside would not help, since the bridge copies no history. So it abstains, and fetches the state from the new cluster. That is safe because it holds the same ended log as the others, whose replays have passed every check.

**A straggler from 0.5.** The first bridge took a controller of 0.6 for a successor. With 0.7.0 such a voter would have imported its old handover, and the others' bridges would then have taken it for the cluster's future and dropped their logs. It now waits for a controller of 0.7. This was found by reading, and has no test.
