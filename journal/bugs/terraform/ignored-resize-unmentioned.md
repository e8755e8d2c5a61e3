# Terraform said nothing of a guest that had ignored its resize

Found by a model tester of the clients.

**How it showed.** An apply of a new size failed after a minute, since the guest ignored its power button. The next said "No changes", with no warning, and the guest kept its old size.

**Cause.** A refresh stores the size that is wanted, and warned only if the VM's state was not the wanted one. This VM is running.

**Fix.** A refresh also warns of whatever ails a running VM. It costs no request.

**What is left.** The plan is still empty, since the API gives the size that the guest has only in words. That is the known issue `terraform-ignored-resize`.

**Test.** `TestKnownAPlanIsEmptyThoughAGuestHasIgnoredItsResize` requires the warning, and expects the empty plan.
