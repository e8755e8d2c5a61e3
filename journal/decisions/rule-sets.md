# Rule sets: what does a Terraform resource own?

## The problem

The id of a `palisade_rules` was its group's, so a resource and its replacement were one object. The provider told them apart by a mark that
the server stored and did not read. The mark grew hand-overs, dates and a digest of failed creates, and six known tests still showed
wrong outcomes. Each fix had improved a guess.

## The design

A group allows the union of its sets. Create, update and delete each name one set, and hosts still get only the union.

| question | options | choice |
| --- | --- | --- |
| How is a set stored? | A record with its own rules, or a mask beside each rule of the union. | A mask of 16 bits. Records would copy a rule for each set, outside the quota, and each plain edit would have to merge them. A group with only its own set stores no mask, so a plain change does what it did. |
| Who draws the id? | The server, or the maker. | The maker. An update that makes a set and loses its answer would otherwise lose the id too. It also lets people call a set `office`. |
| What becomes of existing rules? | A drawn set for each group at the upgrade, or the own set. | The own set. A drawn one would put masks on every old group, and make hand-made rules look like a program's. The migration only drops the marks. |
| What does a refresh show? | Only the set's rules, or the union. | The union, with `rules_outside_set` beside it. |

Applying the addition and the removal of one rule, in a group of eleven, takes 38 allocations before and after, and 3,175 bytes against 3,143. At first the masks
were two slices in every group, 48 bytes that nearly none would use. Behind one pointer, a group stays in its size class.

The first plan for a refresh was the set's rules, plus those of other sets that the state did not list. On paper that flaps: a listed rule that only
another set holds appears at one refresh and vanishes at the next, and at the second a revocation would plan nothing.

## An update does what its plan showed

A put of the configured list would grant again a rule that was revoked after the plan. So the update leaves out a rule that the state
had and the group now lacks. That needs the state's rules by id: after `app` is renamed and a new `app` is made, the old line reads as a rule that
the group lacks, and the grant to the new group would be left out. Hence `peer_ids`.

A rule that only another set held was at first exempt, since the same apply may delete that set. So a saved plan with an `import` block granted again whatever had been revoked since.
The server cannot say who took a rule away. The run therefore notes the rules of each set that it deletes, in files, because an alias of the provider is another process. Only those are put back.

## Knowing a replacement

*For VMs, [A replacement that is refused](terraform-replacements.md) goes further.*

With `-replace` or `replace_triggered_by`, the provider sees an update and then a plain create. It found the old VM by its name, so a replacement that was also renamed lost its disk and was then refused.
Terraform passes the first plan's private state to the second, and that now carries the old id. A tainted resource gets no first plan, so its name is still all there is.

## Imports and old states

Neither may write, and both must plan nothing. So the resource gets an id for a set that does not exist yet, and adopts the one that holds its rules.
Its first update moves them, in one change. An old state's id is a hash of its group's, since the run that moves the rules may die before it saves.
An `import` block plans that update at once, because the same apply may destroy the resource that made the adopted set.

## The work of one change

Quotas are checked after the last edit, and each edit of a set sorted its group's whole union again. A tenant on default quotas grew a group to 43,000 rules within one change, and added 500 small edits of a set.
The change was bound to be refused, but no tenant could write for 18 s while three controllers applied it.
A set is now merged in one pass. A change may go through 400,000 rules in all, and may edit no set of a group with over 4,000. Checking the quota after each edit would have forbidden moving rules between the sets of a full group.

## Rejected

- **Replacing the resource when its group changes.** It needs no search for a moved set. But a group that is referred to by name and renamed would lose its rules for a moment.
- **Only warning when a create meets hand-made rules.** "Apply complete" would leave a port open that the configuration does not list. Other named sets get only a warning, since they may be the predecessor's.
- **Showing in the plan what a create would remove.** Terraform plans again during the apply and demands the same values, after it has destroyed the predecessor.
- **A schema upgrader.** It sees neither the private state nor the cluster, which states of 0.3.0 need.

## What remains

A provider cannot tell the destroy that ends a replacement from one after a lost state, so it deletes its own set and names the rest.
