# Details of the architecture

These add to [the manual's page](../../docs/design/architecture.md), which explains the terms.

## The window

A host stores the policy of every tenant that has a VM on it. Ingress rules are checked only on the receiving host, so a group's ingress rules go only to the hosts of its members.
The rules of a group that spans over 256 hosts, or over half the fleet, go to all of the tenant's hosts, so that a rack can share one copy of the update.

- The host's **head** is the newest version that it has applied. A tenant whose large change is still on its way [stays behind the head](../../docs/design/link.md#a-host-that-is-behind).

With no revocation pending, a grant needs only one round of acknowledgements. Pools, the panel of witnesses, and [closed networks and the tunnel's secret](../../docs/operators/network.md) belong to the whole fleet, so the barrier of a change to them covers every host.

A filter need not try each version. It searches back from the head, and takes a further step only where a different rule or membership allowed the flow. Only grants add such steps, so [the number of pending grants is limited](../../docs/reference/reference.md#limits).

An outside end has groups too: the [address lists](../../docs/tenants/address-lists.md) that hold its address. An entry joins and leaves a list at a version, as a VM does a group, so the same window judges it. A change sends only the entries that differ, and its barrier covers the hosts of the groups whose rules name the list.

A rule's peer may also be [a DNS name](../../docs/tenants/dns-rules.md), which hosts get as a digest. What a resolver answers is a fact on one host, and never passes through the controllers. The rule matches a flow by looking its address up among the VM's answers.

A [block](../../docs/tenants/blocks.md) denies a flow if it is in any version of the window. When a rule [expires](../../docs/tenants/blocks.md#expiry), the leader logs its removal as a change. Agents also end it by themselves, so that it expires during an outage too. If many tenants' rules end together, an agent ends them in strides and answers between those. Meanwhile it extends its lease only as far as the most overdue rule may last. If that runs out, after about 8 s, it [sheds](../../docs/design/link.md#a-host-that-is-behind) the tenants that are left. Tenants with up to 1,000 due rules go first.

## Leases

A barrier cannot wait for ever for a host that is cut off. So a filter passes packets only while it holds a **lease**, and the barrier need only outlast that.
The filter enforces the deadline itself, on a clock that counts suspended time and never steps.

1. A host that is up to date **joins** by a logged command, and gets a **session**. The session names a random token in the host's filter, which tells a restarted agent from a reboot or a clone.
   The leader that logged the join **excuses** the session from barriers until it first grants it a lease. That grant names a version no older than any barrier that has passed meanwhile. A later leader cannot know that the session has had no grant, and so waits for it.
2. Each second the host asks for 5 s more, counted from when it asked. While no answer comes, it tries the witnesses, and every controller that the cluster has or had.
3. The leader notes the time of the request, and then has a quorum confirm that it still leads. Its **grant** names the version that it had applied, and is valid only once the filter holds that. [No backlog delays a grant](../../docs/design/link.md#renewals).
   A new leader does not know what its predecessor granted, so it counts every lease as renewed at its election. Every answer names the leader's term, and from 1.5 s after the election it grants only a request that repeats that, since any other may be a stray copy.
4. The leader **fences** a session that for 4 s has gone unrenewed, held up a barrier, or reported that its lease is over. A fenced session is never renewed, and its host must join again.
   If [many hosts](../../docs/guarantees.md#promises) are late while they still hear from controllers or witnesses, the controllers are more likely at fault, so the leader gives those hosts 30 s. It does the same while it is itself over 750 ms behind the log.
   While a host catches up and is not about to be fenced, the leader **waives** the version of its grants, and counts each as it would a vouch. A session's first lease always needs its version.
5. The leader counts the lease as **lost** 5.105 s after it was last renewed or vouched for, which allows for clocks that are 1% off. The 4 s before the fence are part of that time.
   A barrier counts from when the leader applied its change, or from the election if that is later. Only vouches and waived grants prolong it.

A host that shuts down **returns** its lease. It first closes its filter and stops vouching for good, so the log can end its session at once.

## Witnesses

With leases alone, an outage of the controllers would stop all traffic within 5 s. So the log names a **panel** of five hosts as **witnesses**, spread evenly over [zones](../../docs/tenants/zones.md) and then over racks.
A host that gets no grant asks them, and has one of them relay its request to the controllers. A witness **vouches** for the host if the host still hears none, or if the witness itself hears none.
It gives the controllers 750 ms, or about 100 ms if the host was catching up and has under 600 ms of its lease left.
Vouches from a majority extend the lease, so traffic keeps flowing on the last policy.

A fence must therefore reach the witnesses too. A witness acknowledges it by saying when it last vouched for that session, and never vouches for it again.
Other hosts may be [spared a zone's fences](../../docs/design/link.md#a-cold-return). One that is then seated vouches at once, but acknowledges no further fence until it has fetched those.
The lease counts as lost only when the witnesses that have not acknowledged are no majority, on any panel that the host may know.
[The journal](../decisions/witnesses.md#fine-points) covers witnesses that restart, retire or are revoked.

## The store

A controller judges no packet, so it keeps no table for a window. It keeps each tenant's newest facts in pages with no pointers, and an index of the hosts that each group reaches.
While changes lie above the floor, it also keeps an old root of those pages and the edits since. A host's snapshot of the tenant is built from these on demand.

Each tenant's groups and VMs, with their indexes, are packed in a copy-on-write tree of **pages** of a kilobyte. Pages hold no pointers, so the garbage collector does not scan them.
A read unpacks a new copy of the record. Fingerprints and snapshots take the packed bytes as they are, and usage compares only the pages that two copies do not share.

## Checks

A saved state holds a fingerprint of each kind of record as it was in memory. So a load that has lost something is found before any command meets it. A load works every index out again from the records.

The state also holds a running hash of every result, refusals included, which the voters exchange after each batch of commands. **A result counts once most voters, the leader among them, have repeated it.** Until then a controller shows it to nobody: not to clients or hosts, and not in its history, a snapshot or a backup.
That takes one crossing of the network, which with three voters delays no host, and it waits for no voter outside the majority. The leader then logs the hash, so every replay is held to it. A write is answered once its own hash is logged, which happens while the hosts take the change in. A change that asks nothing of a VM is then answered straight from the committed command that confirms it. A lone voter's results count once they are logged.

A controller [halts](../../docs/design/log.md#a-controller-has-halted) if it fails either check, or if most voters differ from it. A rolling restart can take a bug to the majority, so voters that have all loaded their state since the leader did cannot outvote it, and all halt instead. Hosts load their tables again after a halt.

Memory is [assumed](../../docs/guarantees.md#assumptions) to be sound. If it fails, it can alter a record and no result. So every 10 to 15 s, each controller fingerprints a frozen copy of its records, at a version that the log's dates pick, and sends that to the others. One halts if most voters agree with each other and not with it. Without such a majority, `status` names [the controllers that differ](../../docs/design/log.md#two-controllers-differ).
With fewer than three voters, each controller also fingerprints its previous copy again, then and before it keeps a snapshot, and halts if that has changed. This misses a record that is altered before its first fingerprint.
Until a comparison, clients and hosts can get the altered record. None covers indexes, or what is already encoded for hosts.

## Upgrades

A log must mean the same at every replay, so a release replays no command of an earlier minor release. Old data crosses [the bridge](../../bridge/README.md) instead, which is release 0.5.0 with a small overlay.
The voters' bridges end the old log with one command, and each writes a **handover**: its records, and a digest of them that does not depend on their encoding. Once all voters have the same digest, package `importer` turns the handover into the first snapshot of a new log.
The first command of that log ends every session, since [two releases refuse each other](../../docs/operators/upgrade.md), and replaces the tunnel's secret.
Old hosts can still get leases from old witnesses. So nothing is confirmed until most of those witnesses have rejoined or been declared off, and one more lease has run out.

## VMs and operations

A write is done once it is enforced and its VMs have obeyed it. To track the VMs, the state stores an **operation** with one condition for each, which waits, retries and the history all read.
A condition is met when the host reports the VM's newest boot, or when the VM's deletion is enforced. It fails for good if the VM crashes, or if a later change overtakes a reported failure.

## The other parts

| part | where it runs, and what it rests on |
| --- | --- |
| [Disks](../../docs/operators/disks.md#how-it-works) | Each copy of a VM's data is on one host, and has a record in the log. One command switches a VM from one copy to another, so exactly one may boot. The store is sealed against other programs. Hosts note each switch before the new disk boots, so that a restored log learns of it. |
| [Moves](../../docs/operators/moves.md) | A disk travels from host to host over TLS. During a live move the VM is bound to both hosts, and a verdict that the source stores decides which copy may run. |
| [Snapshots](../../docs/operators/snapshots.md#how-it-works) | Hosts write them straight to a bucket or a folder. They are encrypted, and controllers give a host only the keys of its present work. Controllers also keep a bucket's key, and sign each request. The log holds each snapshot's checksum. |
| [Masquerading](../../docs/operators/nat.md), [floating addresses](../../docs/tenants/floating-addresses.md) | The filter on the VM's own host translates them. A VM's call to a floating address counts as two flows with the outside, so detaching the address concerns no caller's host. |
| [Limits](../../docs/tenants/limits.md) | Each host holds its own VMs to their limits of bandwidth and disk. |
| [Names](../../docs/tenants/names.md) | Each agent answers its VMs' DNS queries. It asks a controller only at a name's first use, and takes the addresses from its own filter. |
| [Flow listings](../../docs/tenants/flows.md), [serial consoles](../../docs/tenants/rescue.md) | They stay on the host, and a controller fetches or relays them on request. |
| [Time](../../docs/operators/time.md) | The leader stamps each command with its steady clock, and a mark in the log turns that into the cluster's time, which never steps. Only the API turns such times into dates. |
| [History](../../docs/tenants/history.md) | Each controller records what the log's commands did, on its own disk and outside the state machine. |
| [Events](../../docs/tenants/events.md) | They are the history's records. A goroutine deals new ones to the readers, off the applier, and a reader that is behind reads the files. |
| [Usage](../../docs/tenants/usage.md) | Each controller compares frozen copies of its state once a second. The leader writes the result, with the bytes that it collects from hosts, to files that the others copy. None of it is in the log. |
| [The console](../../docs/tenants/console.md), the CLI, [Terraform](../../docs/tenants/terraform.md) | They are ordinary clients of the API. Controllers serve the console as static files. |
