# A plan that could leak only warned

Found by a test of 0.5.0 with real packets, and again by a review of 0.6.0, which had added the warning.

**How it showed.** One apply put a VM in a group and narrowed that group's rule. Packets that both configurations deny reached the VM in between, and for good if the apply failed there. `-auto-approve` passes over a warning.

**Cause.** Terraform applies separate resources in any order.

**Fix.** The plan fails, and names the flow and the way on. [The decision](../../decisions/leaking-plans-fail.md) says how harmless plans are kept from failing.

**Test.** `TestNoApplyJoinsAVMBeforeItHasNarrowedTheRule`, `TestOnlyAPlanThatCanLeakFails`, `TestAPlanFailsForEachKindOfLeak` and `TestAPlanDoesNotFailForAFlowThatItsLastStepAllows`.

**Cost.** Such a change takes two applies, or a policy, even if `depends_on` orders it. A plan that fails takes 2 s longer.
