# A restore gave a floating address back with no rest

Found by a model's reading of the fix for [free addresses](restore-forgot-floating-rests.md), and listed as `restore-returns-floating-address`.

**How it showed, and its cause.** An address passed to a second tenant after the backup. The restore put it back on the first tenant's VM, which got the second one's callers. Only free addresses rested.

**Fix.** A restore doubts every taken address. A host's join clears those of its VMs if it had a lease at the restore, and its date of the last floating address to leave it is the backup's. Any other is detached at the join, or as its VM moves. It cannot be attached, nor released and taken back, until the restore's rest has ended. The leader then attaches it again.

| rejected, on paper | why |
| --- | --- |
| List the addresses in the review | The operator knows no more than the backup, and would resume them all. |
| Let all of them rest | Every restore would take every public service down for an hour. |
| Use the host's date of any address that left | VMs come and go on nearly every host, so nearly all would rest. |
| Have the host withhold the address | The API would call it attached and enforced. |

**Cost.** An hour without the floating addresses of a host that has rebooted, had no lease, or has lost any one of them since the backup. With a backup of 0.4.0, a VM that has left is enough. There is a new field in a host's profile, and one in its join.

**What failed.** At first the API showed a resting address as a plain detached one. A model tester removed its `vm` in Terraform, got "No changes", and saw it return to the VM. The API now names that VM, and the provider plans the detachment (`TestARestingAddressNamesTheVMThatGetsItBack`, `TestAnAddressThatIsToBeDetachedDoesNotReturnToItsVM`).

At first [`--resume-all` skipped all this](resume-all-skipped-floating-rest.md).

**Tests.** `review_addresses_test.go` in package `state`, and `TestAHostVouchesOnlyForFloatingAddressesThatCannotHaveLeftIt`.
