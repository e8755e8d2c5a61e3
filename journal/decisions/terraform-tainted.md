# Terraform: finding the tainted resources of a plan

## The problem

A plan [warns of a leak](terraform-whole-objects.md#the-warning) only if it knows every step. Terraform plans a tainted resource as a plain create, and never plans its destroy.
The provider guessed: a new VM replaced its namesake, and new rules emptied their group. That missed a tainted VM whose successor had another name, and tainted rules or addresses whose successor was for another group or VM.

## What a provider is given

This was read in the source of OpenTofu 1.11.5 and of the plugin framework 1.19.

| fact | where |
| --- | --- |
| The plan of a tainted resource has neither its state nor its private state. | `NodeAbstractResourceInstance.plan` |
| One node loads a resource, refreshes it and plans it, in that order. Loading calls `UpgradeResourceState`, even with `-refresh=false` and an unchanged schema. | `NodePlannableResourceInstance.managedResourceExecute`, `upgradeResourceState` |
| No call has a resource's address, and none says that the plan is complete. | the protocol |

So a tainted resource is one that is loaded, is followed by a create of its type, and is never planned.

## Options

| option | outcome |
| --- | --- |
| Refuse in the destroy, which gets the create's private state. | The wider rule may be applied before the destroy is called. |
| Take every create to replace any object of its type. | It warns whenever a plan makes a VM and widens a rule of another. |
| Note resources in the refresh. | It misses `-refresh=false`. |
| At a create, count as tainted whatever is loaded and not yet planned. | Terraform has ten resources in hand at once, so harmless plans would warn at random. |
| **The same, but first wait for those to be planned.** | Chosen. It was the only one built. |

The wait needs a limit. A resource that is loaded and then a create: the calls so far are the same whether that resource is tainted, or is about to be planned beside a new one. In the first case no further call may come, so the create must answer without one.
The limit is 2 s from the end of the load or the refresh. Safety does not rest on it: a resource that is planned later, or that a `removed` block forgets, counts as destroyed, which can only add a warning. A plan with nothing tainted waits only for the plans that are in hand.

Both guesses are gone. The framework answers `UpgradeResourceState` by itself, so the provider wraps its server to see that call.

## Creates that got no answer

These are always tainted, and their state has no id. The search finds such a VM by its name, such rules by their group, and such an address by its VM. A VM whose create has yet to arrive counts as a member too, since its destroy repeats that create.

`TestAPlanWarnsOfEachKindOfLeak` has each tainted kind, with and without a refresh.
