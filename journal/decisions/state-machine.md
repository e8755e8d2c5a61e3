# The state machine

Every replica applies every command on one goroutine, under the lock that readers and renewals also need. So a
command's cost must follow the size of its edit, a snapshot must not stop the world, and nothing may depend on a clock
or on the order of a map. Figures are from `go test ./internal/state -run - -bench .` on a shared 32-core AMD EPYC VM,
with 4,000 hosts, 9,000 tenants and 123,000 VMs. Where an option has no figure, it was reasoned about and not built.

## All or nothing: a draft, then its net effect

A change has up to 5,000 edits, and the last can be refused. A dry run needs the same checks under a read lock.

| option | one edit among 120,000 VMs | |
| --- | --- | --- |
| copy the copy-on-write trees, edit the copy, swap it in | 5.7 µs, 4,654 B | for each tree that the edit touches |
| **a draft of the touched records over the state** | 2.0 µs, 416 B | |
| edit in place with an undo log | not built | a dry run would need the write lock |

The trial is in commit aaae914. The draft paid in a second way: hosts get the difference between each record before and
after, so "remove a rule and add it again" and "create a VM and delete it" reach no host, and setting a group's rules to
what they are changes nothing. References and quotas are checked once, on the result. Hosts and addresses are chosen last.

Indexes (names, members, referrers, hosts' loads) are never stored. Commands and `Load` build them through the same
functions, and the property test works them all out again after every command.

| one change, with its encoding, decoding, idempotency key, audit entry and confirmation | µs |
| --- | --- |
| a rule of a small tenant, drawn from 9,000 | 27 |
| a rule of a group with 24,000 members | 18 |
| a member of that group | 23 |
| create or delete a VM | 32 |

The large group is the cheapest: it stays in the cache, and one command confirms twenty of its changes. The profile is flat;
about a quarter is CBOR. Building the whole fleet takes 2.0 s.

## At most once, with no clock

A submitter that loses its leader proposes the same bytes again, and both copies may commit. The memory of request ids has to be
trimmed, so a copy that comes after its id has gone must be refused by its age.

The first plan dated a request by the proposer's wall clock. But controllers' clocks need not agree: one that is an hour
ahead would move the horizon past every other controller's requests. A request is now dated by **the version that its submitter had
applied**. Ids are kept for 262,144 versions (13 s at 20,000 a second), and an older request is refused. Refused commands are
remembered too. Otherwise a create that was answered "no address" could succeed from its second copy, with nobody told.

## Idempotency keys and the audit trail: bounded and fair

| option | why not |
| --- | --- |
| one queue for all | a runaway tenant flushes everyone's keys |
| a fixed number for each tenant | large enough for the busiest tenant, it is too large 9,000 times over |
| one budget, evicting from the longest queue | idle tenants fill it. 200,000 entries over 9,000 tenants is 22 each, under 0.2 s of the busiest tenant's changes at peak: no retry would outlast a failover |
| by age | needs the clocks to agree |

Chosen: each tenant always keeps its newest entries (16 keys, 32 audit entries; 10,000 of each for the operator). Older ones share a budget
in bytes, oldest out first, and one tenant can take only a share of it. For keys that is about three minutes at 2,000 changes a second and 20 s
at 20,000. Two runaway tenants together can cut the others down to their newest 16. Whoever needs a long audit trail follows it into another store.

## A key remembers refusals too

At first a refused request left no receipt, "so that it can be tried again". The black-box audit (seed 102, two of five controllers
paused) showed what that costs: a write's first attempt sat in a paused controller, its retry was refused with `not_found`, and six
seconds later the controller woke and the first attempt **applied**. A grant opened that the tenant had been told was refused. Marking such a
refusal as in doubt only moved the hole, since nothing could then settle it: 95 of 300 refused writes applied in a directed test. Now
the first verdict is the key's for good, a dry pool and a full window included, and the same test gives 0 of 300.

Keys are forgotten, and an attempt can wait longer than that in a socket. The request id does not help: a controller dates a request when it
reads it, which may be after it has caught up. So the client dates each attempt, with a version from an earlier answer, and an attempt with an
unknown key runs only if every receipt since its date is still held. A replay moves its receipt to the back of the queue; otherwise an
attempt sent between a lost answer and its replay would be dated after the receipt. Receipts are filed under the actor, not the tenant
changed, so an operator's outlive a tenant whose name is then reused.

The same audit found that a replayed stop, start, reboot or move looked its VM up by name again, and so answered with nothing, or with
a newer VM of that name. The receipt now holds those ids.

## Snapshots

[snapshots.md](snapshots.md) supersedes what this says of arrays and of captures.

The first design kept VMs, groups and tokens in copy-on-write B-trees, and the histories as slices of structs, all written as CBOR. Its capture took 11.5 ms
where we had guessed 2, in cache misses. After 7 minutes at Kestrel's peak a controller had 365 MB live, and each collection took about 300 ms of CPU on an 8-core VM.

**What grew** was the histories, and nothing leaks. The shared budgets fill in about four minutes. The entries that each tenant always keeps take far longer:
the quietest of 9,000 tenants makes a change every half minute, so its 32 entries take a quarter of an hour. Each entry was a 96-byte struct with strings
hanging from it, in a slice with up to three times its length to spare, and `GOGC` multiplied all of that by three.

Since a7d96e6:

- **Histories are bytes.** Each tenant has one array of packed entries and one of 16-byte marks, with a third to spare. The collector sees two objects for a tenant in place of
  several for an entry, and a snapshot copies the bytes. The weights that decide what is dropped are the old ones, so a log gives the same state as before.
- **VMs, groups and tokens lie in arrays,** with a map from id to place. A capture is one copy, a lookup is a hash in place of a descent, and no write pays for a copy afterwards.
- **Format 2** packs VMs, groups and request ids by hand. One function does both directions, and a test fills every field by reflection, since a forgotten field would be
  missing from both sides of every other comparison. Rare records stay CBOR. Format 1 is still read.

The figures are from a controller's folder after those 7 minutes: a snapshot, and 47,969 changes after it. Each is the range of four runs on the 32-core VM.

| | 933fd0a | now |
| --- | --- | --- |
| live heap of the state | 287 MB | 239 MB |
| its objects | 1,520,000 | 750,000 |
| one collection on one core (one run each, twice) | 84, 94 ms | 54, 51 ms |
| capture | 2.9 to 4.2 ms | 2.9 to 5.3 ms, and readers no longer wait |
| write | 234 to 347 ms | 114 to 151 ms |
| size | 102 MB | 90 MB |
| load | 0.94 to 1.02 s | 0.63 to 0.76 s |
| apply one change, with its share of confirmations | 11.7 to 13.3 µs, 3.6 KB | 9.3 to 10.6 µs, 3.0 KB |

Both releases turned that folder into the same state. `internal/node/testdata` keeps two small folders and backups of 933fd0a for the same check.

At five times the size (`BenchmarkKestrel` with 20,000 hosts, 45,000 tenants and 594,000 VMs, once each on a busy machine) the gain is smaller, since VMs outweigh the histories:

| | capture | write | its garbage | size | load | heap | one collection |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 933fd0a | 18 ms | 1.05 s | 473 MB | 200 MB | 3.3 s | 657 MB | 301 ms |
| now | 21 ms | 0.96 s | 114 MB | 178 MB | 3.2 s | 598 MB | 226 ms |

Not built:

| option | why not |
| --- | --- |
| VMs as packed bytes too | Dropping them from a loaded state saves 10 ms of a 37 ms collection. Every read of a VM would allocate. |
| Snapshots of only what changed | The histories are most of the size and turn over in three minutes, so the gain is a few times, on what is now 1 to 2% of a core. |
| Unsharing tenants' tables once they are written | The copies that follow a capture are 1.5% of applying. |

## What a change costs in a running controller

A profile at peak gave 70 µs a change on the goroutine that applies: 47% the state machine, 31% waking hosts' links, 10% decoding. That read as a cap of 14,000 changes a second.
But the same log replays at 13 µs a change. At 2,000 a second the goroutine wakes for three or four commands and finds code and data gone from the caches, so the cost falls as the load rises,
and the cap is set by the warm figure. A backlog is now applied up to 512 commands at a time.

Replaying that log through a replica with no hosts and the collector off, the mean of six runs, in µs a change:

| commands in a call | 933fd0a | e1625af |
| --- | --- | --- |
| 64 | 13.2 | 10.7 |
| 512 | 12.0 | 10.2 |

In e1625af a second goroutine decoded ahead whenever a call had more than 64. That should have saved 1.4 µs, but the longer calls gain no more with it than without, so it was removed.
Our guess is that the commands then have to come from another core's cache. With the collector on, e1625af replayed no faster than 933fd0a (12 to 17 µs against 13 to 15).

We aimed to halve the warm figure, and got a fifth off it at best. The profile is flat but for the histories, at over a quarter. Each change drops the oldest
audit entry and receipt of two other tenants, and those are all misses. Dropping them in batches would change which keys a given log remembers.

## Placement

Open hosts are in a B-tree by the used share of their scarcer resource, and a VM goes to the first that has room. That is O(log n), except
for a VM too large for the less loaded hosts, when the walk can reach them all. A draft places on a copy of this tree, because skipping the hosts that
it had already used would make a change of 1,000 VMs quadratic. Nothing is overcommitted.

## Faults found

- **A repeated revocation was confirmed too early.** Found by reading, and now a test. Removing a member twice leaves the second change with no
  ops, and the ledger takes such a version as enforced at once, while hosts may still be passing the traffic. Confirming every change only after all
  earlier ones would have put revocations behind grants. So only a change with no ops, or one that adds what was there, waits for its tenant's earlier changes.
- **"Remove all labels" would have been lost in the log.** A pointer to a nil map encodes as null, and decodes as "leave alone". Also found by reading;
  the tests now pass every command through its encoding.
- **One refused request could stall every tenant for 150 ms.** Each of 5,000 added rules copied the group's list, and the quota is only checked at the
  end. A draft now copies the list once: 5.9 ms, and 0.5 MB of garbage in place of 266 MB (`BenchmarkRefuseTheLargestChange`).
- The seeded property test (a twin that is reloaded at random and skips refused commands) has found no fault so far.
