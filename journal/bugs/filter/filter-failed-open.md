# The kernel filter failed open

[Bug 1](../../bug-numbers.md). Found by a model tester of the packet path.

**How it showed.** After about 360 changes of one VM's groups in one window, denied TCP and UDP passed: from other VMs, from outside, and to a VM in quarantine. It needed no fault.

**Cause.** The program's functions give zero for "no reason to drop". One that could not finish set a flag and gave zero too. The flag dropped that packet, but
its caller had run on, and stamped the flow's record as allowed. The flow's next packets were not judged.

**Fix.** The builder has `Abort`, which unwinds every function and loop and drops the packet, so no caller sees a result. Each early exit is now one of these:

| exit | before | now |
| --- | --- | --- |
| a missing sheet or page, a helper that fails | zero, and a flag | aborts |
| a loop that its data should end runs out (`Repeat`) | ran on with what it had | aborts |
| the tree of pools or reserved addresses is missing | "not barred" | aborts |
| the search of those trees spends its budget | "not barred" | it has no budget |
| the walk of a VM's forms spends the budget | "allowed" | `flow_limit` |
| a reply's verdict spends the budget | "no reply", so the other host reset the connection | `flow_limit`, where it arose |

Every stamp now has a bit that 0.3.0 never set. So a new agent's program judges each flow again, also while the old one still has some devices, and no migration can be cut short.

**Tests.** `TestAVMThatIsRegroupedOftenStaysClosed`, `TestAMissingSheetOpensNothing` and `TestNoStampOfRelease030IsTrusted`. The mutants `kernel-runs-on-after-abort` and `kernel-trusts-old-stamps`.

**Cost.** A load and a branch after each call, not measured. One verdict for each open flow at the upgrade. The maps keep their format.

**Rejected.** To test the flag before each write to a record would have left the next write to be remembered.
