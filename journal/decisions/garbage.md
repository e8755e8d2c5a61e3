# Less garbage, and fewer pointers

This follows [why a commit was slow](commit-path.md), and [pages](pages.md).

## The problem

In a full region each controller collects for 0.4 s in every 8.5, and that sets the p99 of commits and reads. It allocates 240 MB a second, and its 1.1 GB of live heap takes 1.5 core-seconds to mark.
The goal was to halve both the garbage and what marking walks. **It is missed: about a tenth of the garbage is gone, and a tenth of the pointers. The number of objects has not moved.**

**Three of the nine changes below were left out,** and are in [a patch](garbage.patch) on 076b06d1: the branches' sizes, the feeds' indexes and the renames' pointer. They had all the gain in pointers, and under 2% of the garbage.
The first needs `unsafe` code, and a mistake in the second could send a host another tenant's policy. No gain in time had been shown to pay for that. The replay's counts are of all nine together.

## How it is measured

The shares of a region's garbage are from one controller of a run on separate machines: 6,216 MB between two of its heap profiles. That build had an HTTP/2 server of our own, which made about 6% and is gone.

The counts are from `palisade-lab replay workloads/region.json --scale 0.1`, which has 10,000 tenants and a region's rate of changes. Its digests of results and contents were the same before and after.
A heap profile does not count pointers, so we read them from `debug.WriteHeapDump`, which lists each object's words that may hold one. The dump has some dead objects too.

| the replay | before (076b06d1) | after |
| --- | --- | --- |
| KB and allocations a command | 12.2 in 58 | 11.4 in 57 |
| Heap, MB | 125 | 122 |
| Objects, millions | 0.24 | 0.24 |
| Pointers that are not nil | 526,000 | 471,000 |
| Words that marking reads | 1,232,000 | 938,000 |

**No time was measured,** of a command or of a collection. The six that were kept have run on separate machines only together with other changes.

## What each change gains

The last column is arithmetic: the place's share of the region's profile, times the part of it that the change removes.

| change | its own gain | of a region's garbage |
| --- | --- | --- |
| Two trees are compared with no allocation | Usage made two lists of subtrees for each written tenant, each second. Now it makes none. | 2.9% |
| Debts and events unpack their VM on the stack | 0.37 KB a command | 1.7% |
| A branch has room for 2, 6, 14, 22 or 30 children | 0.33 KB a command, and about 230,000 of the words | 1.4% |
| A pull reads only the floating address of its host's VMs | Not measured by itself. It unpacked 512 bytes for each VM. | 1.2% |
| A segment of the history starts with room for the last one's postings | Writing a store's second segment allocates 197 MB, and its first 238. | 1.1% |
| A message's envelope is encoded straight into its frame | 511 bytes in place of 1,789, for one with 8 commands | 0.6% |
| An image counts its members first | 1.04 MB in place of 1.97, in `BenchmarkImage` | 0.6% |
| A tenant's renames are behind a pointer | 0.09 KB a command, since its entry takes 480 bytes and not 576 | 0.3% |
| Hosts list their tenants' feeds by index | 54,000 of the pointers, and 0.02 KB a command | |

A pull may read an old edition, in which a host lists an index that has since passed to another tenant. So each edition has the table of feeds, and reusing an index copies one chunk of it and the list of chunks. That is 5 KB with 100,000 tenants.

## What stands in the way

Both profiles are flat. Apart from the leaves, no one line makes over 4% of the garbage.

| what is left of a region's garbage | share |
| --- | --- |
| Leaves, of which a command copies about four | 9% |
| Requests: the frame, huma and the views | 18% |
| Paths of the maps of tenants, windows and hosts | 4% |
| Records for the history, at 480 bytes even for a confirmation | 4% |
| Copies of tenants, hosts and windows | 4% |
| Tables that are built only to make an image | 1% |

The applier's part is mostly the price of freezing the state after each run. To halve it, old pages would have to be used again once no reader has them, and a mistake there would corrupt the state.

| what is left to mark, roughly, for each tenant in the replay | objects | pointers |
| --- | --- | --- |
| Leaves and branches of its records, facts and index | 7 | 4 |
| Its entry, its token, their names, and their places in four maps | 5 | 8 |
| Its window | 1.5 | 5 |
| Its feed and its log | 4 | 5 |
| Each lane's list of all logs | 0 | 1 for each lane |

Half of all objects would go only if an idle tenant's entry, token, window and feed were all bytes in trees of the fleet. Each alone is under a tenth.

| option | outcome |
| --- | --- |
| Lanes share one table of logs | Not built. Four lanes hold 400,000 pointers in a region. But each edition would copy a path for each written tenant, which we put at 3% more garbage. |
| A small record for confirmations and events | Not built. It would save about 2%, and changes every reader of the history. |
| An image made straight from the facts | Not built. An image has the table's own layout, which would then be written twice. |
