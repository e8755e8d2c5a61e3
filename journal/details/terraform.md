# Terraform: details

These points are too fine for [the manual's page](../../docs/tenants/terraform.md).

## The policy, address lists and blocks

The policy takes over an existing group that it lists, with a warning in the plan. That is refused while the group has a rule or a member that the policy does not list, since the plan would not show it going.
Its groups have a rule set called `policy-…`, and those with `members` also have an empty one called `members-by-policy`. Leave both in place.

The policy takes over, watches and deletes its lists as it does its groups.

An update of an address list is one change. It is refused if someone has changed the list since the plan, so a saved plan never puts back an entry that was revoked meanwhile.

An update of a blocklist is one change, also if it moves a block to `operator_blocks`, which the tenant cannot lift and which takes an operator's token.

A rule or a block may end with [`until` and a time](../../docs/tenants/blocks.md#expiry). Once that has passed by the controllers' clocks, Terraform does not report it as drift or create it again.

## Plans

- A plan makes a [dry run](../../docs/reference/reference.md#http-api) of each change, and refuses what no other part of the apply could mend: a bad value, a missing image or pool, or one resource that alone is over a quota.
- A replacement stops a VM, so its plan also refuses what stands in the way just now: a quota, a lack of room, a name that is taken, or a group that is neither there nor referred to as a resource.
  If other changes of the plan would mend that, apply them first with `-target`. A replacement of rules or of an address is refused if it names a group or VM that is missing.
  Terraform plans a tainted resource as a new one, so the plan's checks cover it only if it is a VM. For a VM that gets another name, they run during the apply, before anything is destroyed.
- A destroy plans the configuration first, and so meets the same refusals, unless it has `-refresh=false`.
- The VMs that a plan replaces are also checked together. A plan cannot check a value that is known only after the apply, and does not count what its other new or grown resources take.
- A plan refuses to rename a group or a VM to a name that another has, even if it frees that name too. So use `for_each`, and not `count`, for a list that may lose an item, and swap two names through a third. A policy does both in one apply.
- An update asks only for what its plan showed, and for the memberships that a failed update left in doubt. A rule, member or label that someone has changed since the plan is left alone until the next plan, and so is a block that someone has added.
- A create or an update is refused if a group's name that it uses has passed to another group since the plan. If that name is new to the resource, Terraform calls this an "inconsistent final plan": plan again.
  The plan must know the name and find its group, and it knows none of a resource's `rules` if one line is known only in the apply. An `id` never passes on.
- A resource refuses the token of another tenant or cluster. So does a saved plan, as an "inconsistent final plan" whose `tenant` differs.
- A reference by `id` or `name` attribute follows a group or VM that is replaced, also from an alias of the provider. For that, and to check one resource against another, a run leaves small files in `$TMPDIR/palisade-new-names-*`, which a run removes once they are a day old.

## Separate groups and rules

A plan in which packets that both configurations deny can pass between two resources has a warning, which names such a flow and the resource to apply first. The warning judges rules, DNS names, memberships, address lists, blocks and floating addresses, so it also covers a policy beside a list of blocks, an address or a VM's own `groups`. It judges a stopped VM as one that runs.
It assumes the worst of a rule that is not known yet, and of the order, since a provider is not told of `depends_on` or `create_before_destroy`. It may also come before a resource that allows the flow for good is planned.

The destroy of a tainted resource is judged too. Terraform does not say which resources are tainted, so the provider counts any that Terraform loads and does not plan within 2 s. Such a plan takes that much longer.

Terraform does not tell a provider what an unknown id refers to. [The plan pins its guess, or assumes the worst](../decisions/plans-pin-unknown-ids.md).

| step | what it does |
| --- | --- |
| Create | Makes its set. It is refused if the group has an unlisted rule that was added by hand, as `default` has: list that rule, to end no earlier than it does, or import the group's rules first. |
| Refresh | Shows every rule of the group. One that only another set holds is also in `rules_outside_set`. |
| Update | Rewrites its set, and takes the rules that its plan removed from every set. |
| Replace | With `create_before_destroy`, both sets are in force until the old one is deleted, so what both allow never stops. |
| Destroy | Deletes its own set. Its plan and its apply both name the rules that other sets go on allowing. |

A resource owns only the set that its state names, and an import writes nothing. That sets two limits:

- If the state is lost just after a replacement, a destroy leaves the new set. Its warning gives the command that deletes it.
- After `tofu import` of a set that another resource made, destroying that resource deletes the set, until the next apply. An `import` block makes a set of its own at once, and `moved` is the way to rename.

## VMs and addresses

- `stopped` is what is wanted, and `state` is what was seen. A refresh warns if they differ, as for a VM that has failed or whose host is not heard. It also warns of what ails a running VM, and of a quarantine, which no apply lifts.
  While a guest ignores a stop, or the restart of a resize, each plan shows an update, which waits for it again. For a resize, `resize_pending` is set.
  A crash sets `stopped`, so the next apply starts the VM if it is to run.
- If an operator has discarded a VM's data, every plan warns of that and shows `disk_lost`. An apply cannot start that VM until you [give it a disk again](../../docs/operators/moves.md#if-the-host-is-dead), or make a new one with `-replace`. Meanwhile, `stopped = true` lets the rest of an apply go on.
- `ssh_keys` and `user_data` take [the same forms](../../docs/operators/guests.md#ssh-keys-and-user-data) as the API, such as `file("id.pub")` and the output of `cloudinit_config`.
  The API never shows them, so the provider compares digests, also after an import. Another form, order or comment replaces nothing, and nor does leaving them out of an imported VM.
- A `palisade_vm_limits` has all three of a VM's limits, so one that was set by hand shows as drift. Another VM replaces the resource, which gives the former VM the defaults. If `vm` is a name, it follows that name.
  Its destroy spares the limits that another resource has given since. While that is so, `taken_over` is set, and an update takes them back.
- An address that was released and taken again counts as gone. To swap two VMs' addresses, detach one first.

## Replacing a VM

The quotas and the hosts must hold both VMs meanwhile, unless the old one has no disk. If they cannot, the plan fails, and `tofu destroy -target` gives the old disk up first.
Its destroy step makes a dry run of the new VM, and leaves the old one running if that fails. Otherwise it *retires* the old VM: it cuts its power, takes it out of its groups, and replaces its labels by `terraform-successor`.
A retired VM keeps its disk, its room and its quota. Under a token that is limited to groups, it also keeps its groups.

Each later run names the retired VMs, unless neither its configuration nor its state has a resource of this provider. `palisade vm list --label terraform-successor` always lists them.

## Snapshots

While a VM has `protect = true`, any plan that would destroy or replace it fails, even after its resource is taken out. Lift that in an apply of its own.

A `palisade_snapshot` is never replaced, so a plan that gives it another `name` or VM fails. Its VM may be renamed. To take another, add a resource. Remove its `vm` to keep it when the VM goes.

## Changes that get no answer

- A create that is interrupted, or gets no answer, leaves a tainted resource, which the next apply replaces. With no answer, its id is
  `unanswered:` and an [idempotency key](../../docs/reference/reference.md#http-api), which finds the object for as long as keys last.
  After that, the destroy of a group, VM, snapshot or address fails: remove it from the state, and import or delete what it made.
- An interrupted create of a policy or a list of blocks is not tainted, and the next apply finishes it. After any unanswered change of either, a plan needs its refresh.
- An update or a delete that gets no answer may still take effect, until the next refresh or change of that resource. That run first uses up the old request's idempotency key, so that the request cannot take effect later.
- Tenants and operators have separate idempotency keys, so only the kind of token that sent an unanswered change can settle it. Until it has, a run with the other kind, or with a read-only token, fails.
  A token that is limited to groups cannot settle a create that made a group or took a floating address.

## Speed

A whole `tofu apply` takes 0.6 s for 300 rules and 3 s for 10,000. These are medians of three runs of `go test -C terraform -bench .` at bd18d280, with OpenTofu 1.11 and `palisade up` on 32 quiet cores.
