# Terraform: what is a resource?

*[One resource for one object](terraform-whole-objects.md) adds a resource that has groups, rules and members together.*

## The problem

Palisade promises that a change of rules is atomic, and that what both the old and the new rules allow loses no packet.
Terraform makes one call for each resource, ten at a time, in an order of its own. So the choice of resource decides whether
those promises survive. The target for speed was 300 rules in under 10 s.

## Four shapes for rules

Whole runs of OpenTofu 1.11.5 against `palisade up` with three hosts, on 32 cores at a load of 12 to 24. One run each, but the last row,
which is a mean of three. The first two rows are commit d4a1136; the third is that commit with `ListNestedBlock`; the last is c48a7b9.

| shape | apply 300 | plan 300 | apply 1,000 | 300 in ten groups |
| --- | --- | --- | --- | --- |
| a resource for each rule | 2.4 s, 2.1 s | 1.3 s | 7.9 s | 1.8 s |
| one for each group, with a set of blocks | **55.6 s** | 40.9 s | not tried | 3.7 s |
| the same, with a list of blocks | 2.6 s | 1.7 s | 9.4 s | not tried |
| the same, with a map from line to description | 0.67 s | 0.50 s | 1.1 s | 0.68 s |

The first guess was that a resource for each rule would be too slow, and that a set of blocks, the usual form, would be quick. Both
were wrong. A change is enforced in milliseconds, so 300 of them cost little. The set was 15 times as slow as the same rules in ten
sets, so its cost grows at least with the square of its size. The API gets one call either way.

A resource for each rule lost on correctness:

| tried | outcome |
| --- | --- |
| Widen `80` to `80-81` under 1,000 packets a second, as a new resource, which is what a changed `for_each` key gives. | 6 to 14 packets lost, in seven runs of eight. |
| Two resources for one rule; delete one. | The rule is revoked, while the state says that it exists. |
| Replace a rule by two, one of them bad. | The old one is gone and the good one is in force. |

Nor can it see a rule that was added elsewhere, which is the drift that matters most.

The map won over the list of blocks. It has no order, so an import gives an empty plan. Its keys are the lines that the CLI and policy files
take, so there is one parser and no second syntax. An unset variable makes `tcp/`, which is refused, where a null `ports` would open every port.
The price is `= ""` after a rule with no description, and that two modules cannot each add rules to one group. They can each have a group.

Rules are a resource apart from the group, or two groups that name each other would be a cycle.

## Smaller decisions

*Those on ownership and on imported user data are superseded by [Rule sets](rule-sets.md) and [Keys, user data and dry runs](seeds-and-dry-runs.md).*

- **A refresh keeps the user's spelling.** Lines are compared by what they compile to, so `6/22-22` and `tcp/22` give no diff.
- **So does a pool's.** `203.0.113.7` read back as `203.0.113.7/32`, which is a change of pool, so every apply would have given the address up. Pools are compared as prefixes.
- **Creating `palisade_rules` refuses a group that has other rules.** A plan to create shows nothing being removed, so nothing may be.
- **A failed create of rules records nothing.** Terraform would taint the resource, and revoke all the rules before the next try.
- **The tenant is read when the provider starts.** A wrong tenant answers 404 for everything, which a refresh would take for deletion.
- **Each resource remembers its tenant.** With another tenant's token a plan showed everything as deleted, so a `destroy` would have reported rules gone that were in force. Every cluster issues the same ids, so the tenant's time of creation is kept too.
- **Deleting a group that is in use is refused.** OpenTofu destroys a dropped group before it updates what used it, so dropping both in one apply fails.
  The provider could remove the uses itself, in the same change. But it cannot tell those in the plan from those made elsewhere, and a VM that
  moves to another group would be cut off until its own update. `create_before_destroy` reverses the order, so the manual's example and the refusal both give it.
- **`user_data` on an imported VM** is unknown, since the API never shows it. Taking the first value for a change would replace the VM and its disk.
