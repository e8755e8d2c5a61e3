# Two VMs held one address after a restore

[Bug 7](../../bug-numbers.md). Found by a model tester of the connectors.

**How it showed.** An address passed to another tenant after the backup. The first host to rejoin served the backup's holder, while the other's host kept its lease through the old witnesses. Both answered, and both were announced.

**Cause.** A host served the backup as soon as it had it. The restored controllers cannot know what was passed on, nor end the old leases.

**Fix.** A host can know it of its own addresses, since one leaves a host only once that has heard so or lost its lease. The state keeps the version at which an address last left each host, and the agent keeps it beside the filter's head.
During a restore's hold, a host holds its tenants only if that version is the backup's, and its lease still ran at the restore. Otherwise it joins, and loads them when the hold ends.
The profile names those tenants in a new field, so an agent of 0.3.0 holds none.

**Tests.** `restore_test.go` in the simulation.

**Cost.** Availability. From its rejoining until the hold ends, a host passes no VM traffic, and loses its connections, if any VM or floating address has left it since the backup, or it was dark at the restore.
So does every host after a backup from before the upgrade to this release, and every agent of 0.3.0. With an old backup of a busy fleet, that is most hosts. Profiles, pulls and hosts' records gain fields.

**Considered, and not built.** Granting no lease during the hold: the old lease serves the backup for up to 5 s, and every restore would darken every host.
Judging each VM by itself: the agent would need the old bindings, which only the filter has.
