# A `tofu test` failed for steps of its earlier plans

Found by a test with OpenTofu of the change that makes leaking plans fail.

**How it showed.** One `run` planned to narrow a group's rule, and the next planned only to put a VM in that group. The second failed for a leak that needs both.

**Cause.** The plan's log belongs to the Terraform process, and only an apply, or the destroy of a resource that had been kept, began it anew.

**Fix.** A plan has each resource once, and its apply plans only the changes again. So any other repeat of a resource drops the steps of the process that planned it before, and the rest are judged again. Plans that share no existing resource, or that both change all of them, still cannot be told apart.

**Test.** `TestEachPlanOfATofuTestIsJudgedAlone`.

**Cost.** Each resource's plan also reads the log's new entries.
