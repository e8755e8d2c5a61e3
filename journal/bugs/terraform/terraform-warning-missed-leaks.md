# A plan's warning missed leaks

**What happened.** The search for leaks was tested only with updates of known values. These plans could leak, and had no warning:

- Rules that were tainted, or passed to another resource. Both sets can be in force, so an old egress rule meets a new ingress rule. The search took that for one change.
- Rules that swapped groups, and a VM whose name passed to a new one. The later step hid the earlier.
- A new group that one resource named by id and another by name, as every use of a policy's `group_ids` does.
- A policy's new member that also had groups of its own. The search saw two VMs.
- An existing group or VM behind a value that was not known yet, as from `distinct()` of a new group and an old one.
- A new block of the network in which a new VM would get its address.
- A floating address that came while a rule was narrowed, or went while one was widened.

**Cause.** Each rule and membership had one condition, and the last step to name an object overwrote it.

**Fix.** A step says only what it ends and what it wants, and one function lays out rules, memberships and addresses from that. A thing may hold in several ways. Steps merge only if they are of one resource.

**Unknown ids.** Reading each as any group would warn whenever a VM moves to a new group by id, which is the common case and cannot leak. Reading each as a new group misses leaks. A provider cannot tell the two apart.
So the search runs under both readings, and a leak that only the worse one has gets a milder warning, which says what to check.

**Tainted resources** were left open at first, as `terraform-tainted-unwarned`. [The provider now finds them](../../decisions/terraform-tainted.md).

**Test.** `TestAPlanWarnsOfEachKindOfLeak`.
