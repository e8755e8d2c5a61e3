# A Terraform plan pins its guess at an unknown id

**The problem.** [A plan that can leak fails](leaking-plans-fail.md), but two kinds only warned: one whose leak needs an unknown id to be an old group's or VM's, and one in which a new VM can use an old rule of a group whose new rules are unknown.

**Unknown ids.** The plan takes one for a new resource's only if the apply will check that. It sets the computed attribute `references_pin` from the number of the resource's references that are not to something which this run has made. The apply plans the resource again just before its write, when every value is known. If the id was an old one, the number differs, and Terraform stops there. This also works for a saved plan on another machine, and needs no timer.

A resource whose references stay keeps its pin, because its apply may find nothing to change, and must then match the state. Any other pin is greater than the former one, so an unknown id that turns out to be the one that it had is caught too.

The plan pins nothing, and judges the id as any group's or VM's, in these cases:

- No new object of that kind has been planned before the resource, so the id cannot be a new one's.
- The whole set is unknown, so its known references cannot be counted.
- A resource has been planned that gives some other unknown reference: a group or a VM whose name is unknown, or a policy that takes something over.

**Unknown rules.** These count as ending, for new VMs too. No check in the apply could do better. When rules name a new VM's address, Terraform creates that VM before it shows the provider the rules. Up to that write, a configuration that keeps the old rule and one that drops it make the same calls. So both must pass or both fail, and in doubt the packet is denied.

**Options that were rejected.**

- *Fail whenever any reading of an unknown id leaks.* This was tried. It refused a first apply with an unrelated block, and a plan that only adds a group, a VM in it and a rule for it.
- *Search for leaks again during the apply.* This was not tried. The apply of a saved plan shows each resource only as its turn comes, so the write that opens a flow cannot know of the later one that closes it.

**Costs.**

- More harmless plans fail: those with a new VM that can use an old rule of a group whose rules are unknown, and those that take something away beside an id that is not pinned. `TestKnownAHarmlessPlanFails` has one of each.
- A harmless apply stops if a late value is an old id, or a new object's given name, and a new object of that kind was planned first. If the two resources are unrelated, the order of planning decides whether the plan or the apply judges it. Neither lets it leak.
- Terraform words that refusal itself, as an "inconsistent final plan" and a bug of the provider. The manual gives the way on.

**A gap, found by reading.** What a run has made is kept for as long as its Terraform process lives. So within one `tofu test`, a group or a VM of an earlier `run` block still counts as new.
