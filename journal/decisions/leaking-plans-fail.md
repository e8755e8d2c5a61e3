# A Terraform plan that can leak fails

**The problem.** Release 0.6.0 warned of a plan whose separate resources could pass a flow that both configurations deny. The packets still passed. But the search had been built on the ground that a false alarm costs only a warning, and now it costs the plan.

**Sources of false alarms.**

| source | what was done |
| --- | --- |
| A provider is never told that a plan is whole. The steps so far may leak a flow that a later step allows, as when a rule passes from one group to another and a VM joins both. | The resource that finds a leak stays in its plan. Any later step takes the question over, and judges again with all that is then known. The plan fails once the provider has had no other work for 2 s. |
| A resource that is loaded and not planned within 2 s counts as tainted, and so as destroyed. | Its plan withdraws that step. |
| A new VM's membership of a policy's group is unsure, and so never counted as allowing a flow at the end. Any first apply of a policy beside any block failed, which an existing test showed at once. | A way of leaking is judged as if its own unsure parts held. Other ways that rest on the same guesses then count too. |
| Rules that name a new VM's address are unknown, and so counted as ending, while that VM could use them. No order could help, since the VM must come first. | At first this gave only a warning, which leaked. [It now fails](plans-pin-unknown-ids.md). |
| `tofu destroy` first plans the configuration, and the steps of both plans were judged together. | A process whose resource is planned again, other than for the same change, belongs to an earlier plan, and its steps are dropped. That serves `tofu test` too. If that plan itself fails, the destroy needs `-refresh=false`. |
| An unknown id may be that of an old group or VM, though it nearly always is a new one's. | To fail would refuse most plans that add a group. At first this stayed a warning, which leaked. [The plan now pins its guess](plans-pin-unknown-ids.md). |

The wait can only err towards refusing. It does so if the step that makes the plan harmless depends on the waiting resource, waits for another provider for over 2 s, or has no slot under `-parallelism=1`.

**What still fails, though it may be harmless.** A map of rules with one unknown key is wholly unknown. The leak that was first shown has just that form, a rule narrowed to a new VM's address, so such rules count as having ended for any VM that joins their group. And a provider cannot see `depends_on`. `TestKnownAHarmlessPlanFails` and `TestKnownAHarmlessPlanFailsWithOneSlot` show these, and the wait's errors.

**Options that were rejected, by reasoning and without a trial.**

- *Infer the order from the calls.* A resource is planned after those that it depends on, but so is one that lacks a slot, or waits for another provider. That would pass leaking plans.
- *Order the writes during the apply.* The apply of a saved plan is another process, perhaps on another machine, and is shown each resource only as its turn comes. The first write cannot know of the later ones.
- *An argument that permits such plans.* It would be set once and left.

**An option that has not been tried.** Where the resource that finds a leak is the one that must come second, as it is under `depends_on`, its plan could pin what it needs in an attribute, and its apply refuse to write until that holds. That needs no wait, and would let a well-ordered plan pass.
