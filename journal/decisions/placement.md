# Placement: zones, spread groups and a large fleet

## The problem

A region replaces 1,000 VMs a second, and one tenant may create 5,000 a second. The log is applied on one goroutine, so each 100 µs of a create is then half of all that it can do.
Two scans grew with the fleet. Each create, and each take of a floating address, looked at every host for one whose address lies in a pool. And a create that no host had room for looked at every host twice.
Zones would have added a third, since a VM for a full zone passes over all the hosts of the emptier ones.

## What each change gained

`BenchmarkPlacement` takes one VM through its create, its report and its delete, with four confirmations, and freezes the state after each of the seven commands.
These are single runs on four cores of a busy machine, so differences under a third mean nothing.

| µs | 300 hosts | 20,000 hosts | and a tenant of 30,000 VMs | the only change that it meets |
| --- | --- | --- | --- | --- |
| a floating address, before | 24 | 295 | 230 | an index of the hosts that lie in pools |
| after | 10 | 10 | 7 | |
| a refused create, before | 18 | 935 | 776 | a tree that knows the free room beneath each node |
| after | 4 | 3 | 4 | |
| a VM's life, before | 95 | 351 | 333 | both, and the next |
| after | 41 | 57 | 93 | |
| in a zone | 38 | 47 | 76 | |
| in a spread group of 256 | 53 | 64 | 74 | |

The placer also no longer sorts a chosen host back in, unless it has another VM to place. With the new tree that took a VM's life from 67 KB of allocations to 47.
What still grows is the depth of the trees that are copied.

## A job that outruns its confirmations

One VM at a time hid another cost. Each confirmation of a tenant's changes looked at all its VMs that had reported and still waited for one.
So the further the hosts fell behind a job, the slower the log became. A waiting VM is now filed under the version that it awaits.

`BenchmarkJob` creates 30,000 VMs on 12,000 hosts, each with its report, and confirms 50 at a time. With confirmations 5,000 behind, a VM took 210 µs, and now takes 101 to 109. With none behind it takes 80, before and after.
Stopping at the first version that is still pending would not do alone, since a delete can be confirmed before an earlier create.

## Options for the open hosts

| option | outcome |
| --- | --- |
| A B-tree for each zone | It mends zones, but a VM that is too large for the least loaded hosts still scans. |
| Looking at a few hosts at random | It changes placements, so old logs would need the scan as well. And only a full scan can justify a refusal. |
| **A treap for each zone and kind of host, whose nodes have the most free CPUs, memory and disk beneath them** | Chosen. It picks the very host that the scan did, so it needs no revision. |

The three maxima are kept apart. So where hosts that lack only CPUs alternate with hosts that lack only memory, a search for both still visits them.

## Spread groups

A group is a name on its VMs, and not an object. An object would need ids, a quota, routes and a Terraform resource, and a job of sandboxes would have to make and delete it.
The price is that a misspelt name makes a new group. An absent `spread_over` always means hosts: had it meant the group's own way, a group that had been empty for a moment would silently have come back weaker.

A placement passes over the hosts of the VM's group, so groups have a limit. At 1,000, one change that made a whole group on the emptiest hosts would look at half a million of them.

A host with no zone takes no VM that is spread over zones. It may stand in any, and giving it its true zone later would then have to be refused.
