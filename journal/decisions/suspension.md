# Suspending a large tenant

A suspension at first stopped every VM in its own command. For 100,000 VMs that held the applier for over a second, and so every other tenant's revocations.
Half of that went into the trail's record, a fifth into the write's conditions, and the rest into copying and storing the VMs.

| design | verdict |
| --- | --- |
| Make the command cheaper | With no record at all it would still take half a second. Not built. |
| Derive each VM's power from its tenant's | Every reader of a VM's `Boot` and `Stopped` would have to know of it. Not built. |
| Have the API send batches | A controller's crash would leave a tenant half resumed. Not built. |
| **Store the list of VMs that are left, and have the leader log steps** | Chosen. The revocation is whole in the first command. Each step's conditions are the first write's, so its wait and its entry in the trail cover them. |

The list is of ids, since a place in the order of names would miss a VM that is renamed meanwhile.

By `BenchmarkSuspendAndResumeTheLargestTenant`, on four cores of a busy machine, the longest command fell from about 1,070 ms to 16 ms. The median step takes 5.4 ms, and the sum is as it was.

## Deleting such a tenant

It uses the same sweep: see [the bug](../bugs/overload/tenant-deleted-in-one-command.md). As one command, `BenchmarkDeleteTheLargestTenant` took 1.15, 1.27 and 1.38 s on the same cores.
