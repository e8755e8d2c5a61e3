# A Terraform update of a label undid a revocation

A bug with no number. Found by a model tester of the clients.

**How it showed.** A plan that showed only a label was saved, and a membership was then revoked. Applying the plan put the VM back in the group.

**Cause.** Updates of VMs, groups and addresses sent every field, whether or not it had changed.

**Fix.** They send only what differs from the state that was planned on: single memberships and labels, and an attachment only if it means another VM. `group_ids` and `vm_id` record what references meant.

**Test.** `TestAnUpdateAsksOnlyForWhatItsPlanShowed`.

**Cost.** A read for each of a VM's groups, in a create or an update. What was changed elsewhere after the plan stays, until the next plan shows it.
