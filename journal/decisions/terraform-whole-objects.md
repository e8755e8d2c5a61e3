# Terraform: one resource for one object

## The problem

Release 0.5.0 had eight open Terraform bugs, and a review found two more: a VM joined a group before the same apply had narrowed its rule (21 to 26 packets in each of three applies), and a `count` list of groups stuck for good.
Most had one cause. Terraform gives a provider no call that spans two resources, and the provider imitated one. Its processes left each other notes of who would inherit a block, and of which VM might succeed a deposed one.
Each fix had added a note, and each note had a case in which it did not arrive: a saved plan, an alias, a value that was known late.

So whatever must change at once is now one resource, and a plan that would split it is refused.

## The policy

| question | options | choice |
| --- | --- | --- |
| Which call applies it? | The apply of a policy file, or a list of edits. | Edits. A file has no members, and deletes every group that it leaves out, which no Terraform plan would have shown. |
| What does it own? | All the tenant's groups, or those that it lists. | Those that it lists. So a workspace can move over group by group. Two policies are separate changes, and get the warning below. |
| How is that known after a lost answer? | The state, or the cluster. | The cluster. Each group has the policy's rule set, so a refresh finds all that a write did. |
| Are members names or ids? | Names would let a VM depend on the policy, and boot inside its groups. | Ids. With names, renaming a VM takes it out of its groups, and a rule could not use a VM's address without a cycle. The price is that a new VM has only its own groups for its first moments. |
| How does a VM know to leave those memberships alone? | `ignore_changes`, an argument, or a mark on the group. | A mark, which is an empty rule set. With the others, whoever forgets gets two resources that undo each other at each apply. |
| What if a group was changed after the plan? | Merge, as `palisade_rules` does, or refuse. | Refuse. A hand-made member and a planned rule could together open what nobody chose. An aspect that is already as wanted passes, since the same apply deletes replaced VMs first. |

The test that interrupts every call of a drawn apply once left a policy after its destroy, in one of 20 seeds, and not in three repeats. One cause gives just that, and now has a test: a member is deleted between the read and the destroy, and the refusal, `not_found`, passes for "already gone".
The policy now reads again after such a refusal, and its destroy never takes that code for success. Then 30 seeds passed.

## The list of blocks

The first design gave the list one fixed set for each owner. Then a tenant's workspace and an operator's would each take the other's set for drift, unless an absent map meant "not mine".
But then an update that adds `operator_blocks`, and is killed before it saves, strands them. So a list draws its sets' id, and always reads both. The prefix of that id lets a plan find a list of which Terraform says nothing.

The upgrade was to add the new resource and remove the old, with a quota that counts copies once. That needs a new meaning for a stored count, and lets 16 sets hold 160,000 records.
A `moved` block across types keeps the old set instead, and writes nothing. Only a second old resource is copied, and needs room for one apply.

## Never replaced, and so never tainted

A replacement is two changes, so both resources refuse it. But Terraform taints whatever a failed create leaves in the state, and one Ctrl-C would then need an `untaint`.
A create that returns no state strands its blocks, and a refresh cannot clear a taint. So a create that is interrupted returns a warning and its state. OpenTofu 1.11.5 fails the apply all the same, which the tests require.
At first the policy was still tainted: it returned a null `group_ids` where its plan had a map, and Terraform counts that as an error. A create that an outage outlasts is still tainted, and the plan says to untaint it.

## The warning

Separate resources stay, and no provider can order them. Warning of every plan that both grants and revokes would be simple, and would fire on most plans. So the provider searches for a real flow.
A flow passes by two rules and up to four memberships, each of which holds always, before some step, or after it. A leak needs one of each of the last two kinds, from different steps, and a packet that neither end allows in another way.
A test compares the search with a trial of every subset of steps, on 3,000 drawn tenants.

It can warn of a plan that cannot leak in three ways, none of which a provider can avoid. It is not told of `depends_on`. A value may be unknown. And it is not told which resource is the last, so a later one may allow the flow for good.
Each step lays the whole plan over the tenant again. With 600 changed VMs and 7,750 blocks, a plan took 15 s, against 7 s with no change (one run each, on three busy cores).
It does not judge power. [Its first form missed several leaks](../bugs/terraform/terraform-warning-missed-leaks.md), among them those of floating addresses.

## Limits and deposed VMs

Another VM replaces a `palisade_vm_limits`, and a refresh reads all three limits, so the negative numbers of 0.5.0 are gone.
A stopped VM's create now returns only once its disk is made. OpenTofu destroys a deposed object only after a create has succeeded, so that destroy just deletes.

## Names that shift

A rename to a name that is taken used to pass the plan, since the same apply might free it. It is now refused. Allowing it when the holder had been planned first would depend on a race, because the order of a plan does not show a dependency.

## The notes that remain

| note | what depends on it | why it stays |
| --- | --- | --- |
| What the plan does so far | Refusals and the warning. No write. | Each resource is planned alone. |
| VMs that the plan replaces together | A refusal. No write. | The same. |
| Names that the plan passes on | Whether the plan shows an update, and whether an update may follow a name. | Terraform cannot see that an unchanged name means another object. Without the note, the update is refused or the next plan shows it. |
| Hand-made rules that the plan found to be an outgoing resource's | Whether a create is refused. | Without the note it is refused. |
| Rule sets that the run deletes | Whether an update writes a listed rule that has left the group since the plan. | The cluster does not keep who took a rule away. Without the note the rule counts as revoked by hand, and stays denied until the next apply. See [Rule sets](rule-sets.md). |
| VMs that the run retires | Whether a create may delete the retired VM. | The fact is that *this* plan showed the destroy, and a run has no name that the cluster could check. Without the note the create fails once and keeps the VM. See [A replacement that is refused](terraform-replacements.md). |

A lost note thus never grants or deletes. The one whose loss did harm, of the limits that a run had given, [is now a mark in the cluster](../bugs/terraform/terraform-deposed-limits-reset.md).
