# Terraform: a replacement that is refused

*For blocks, and for VMs under `create_before_destroy`, this is superseded by [One resource for one object](terraform-whole-objects.md).*

## The problem

Terraform replaces a VM by a destroy and then a create. [Dry runs in the plan](seeds-and-dry-runs.md) caught most creates that would be refused, but three kinds
still lost a disk: a value that is known only during the apply, quota or room that the same plan takes, and a tainted VM that is also renamed. No check in a plan can be whole, since the cluster may change after it.

## What a provider is given

This was read in the source of OpenTofu 1.11.5 and of the plugin framework 1.19.

| fact | where |
| --- | --- |
| A tainted resource is planned as a create, with no prior state and no private state. | `NodeAbstractResourceInstance.plan` |
| The destroy that comes first in a replacement gets the private state of the *create's* plan, also for a tainted resource. | `ResourceInstanceChange.Simplify`, `NodeDestroyResourceInstance.managedResourceExecute` |
| Any other destroy is planned from the stored private state. | `planDestroy` |
| The create is planned again during the apply, when the old object has left the state. So nothing passes from the destroy to the create. | `plan`, with no current state |

[Rule sets](rule-sets.md) assumed that a provider cannot tell a replacement's destroy from another. That holds only for `create_before_destroy`.

## Options

| option | outcome |
| --- | --- |
| Plan an update in place, which deletes and creates in one change. | The plan would say "0 to destroy", and `prevent_destroy` would no longer guard the disk. `-replace` and taints would still destroy first. |
| Let the destroy make a dry run of the create. | It mends the tainted VM. It cannot see a late value, or what is taken between the two steps. |
| Let the destroy make the new VM, and the create adopt it. | Late values are not there yet, and the guest would boot before what it depends on. |
| Refuse every replacement that has a late value. | User data with another VM's address is such a value, and is common. |
| **Let the destroy check, and then only retire the VM. The create deletes it and makes the new one in one change.** | Chosen. No refusal, whatever its cause, can come between the two. |

A retired VM is stopped and taken out of its groups, because Terraform takes it for gone: the same apply may delete those groups, and a VM that no state has should have no access.
The mark is a label on the server and not a file of the run, so another machine can finish the replacement.

When the create is refused, the provider returns the old VM as its result, which Terraform keeps as tainted. That needs the create to be called, so the second plan holds its refusal back.

A VM with a disk is now deleted only [once its successor runs](../bugs/terraform/terraform-failed-successor.md).

## What cannot be fixed

Only the configuration reaches both steps, so the new VM's name ties them. Let two VMs be replaced, with names that are known only during the apply, and let one create succeed and the other be refused.
The provider sees the same calls whichever of the two succeeded, and must delete another disk in each case. So the destroy refuses such a replacement, and asks for `create_before_destroy`, which is safe by its order.
For the same reason, if a configuration gives one name to two resources, the first that is made counts as the replacement.

If the apply ends between the two steps, Terraform has forgotten the VM, and a later `destroy` makes no call for it. The VM stays. Later runs warn of it only if Terraform starts the provider,
which it did not for a `destroy` whose state had none of its resources. So the destroy step warns too, though that shows in every replacement.

## A later run deleted the disk unseen

At first any create of the successor's name deleted the retired VM. With a real guest, Ctrl-C between the steps and an apply of the *old* configuration then said
"1 added, 0 destroyed" and erased the disk. That is just what a user does who sees a replacement begin by mistake.

Now a create deletes only a VM that its own run has retired. Any other goes back into the state as tainted, so the next plan shows its destroy. That costs one more apply.
Comparing the configuration with the retired VM would spare that apply, but it cannot see an `ignore_changes` or a `prevent_destroy` that was added meanwhile.
