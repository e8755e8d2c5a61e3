# Groups and VMs in pages

This follows [keeping the collector out of the applier's way](collections.md), and [what applying a change costs](apply-cost.md).

## The problem

A region's steady load kept the applier 70% busy, and each collection of its 9.6 million objects made it 2.3 times slower for 1.6 to 3.6 s. So a queue had to form.
On one controller, 89% of the slowest 1% of changes met a collection, which ran for 9% of the time. Every controller also spent 2 s on a fingerprint every 10 s, and 4 to 6 s on a snapshot every 34.

A model that kept each tenant in a tree of pages replayed a recorded log at 13.5 µs a command in place of 44, in 0.3 million objects. It lacked most of the product's checks, its records for the history, its receipts and its feed.
The goals were 18 µs a command, 600 MB in a million objects, and a few tenths of a second for each of a collection, a fingerprint and a snapshot.

**Pages made the heap and the work in the background much smaller. They did not make a command cheaper.**

## How it is measured

`palisade-lab replay workloads/region.json` makes a region's state and 20 s of its log from the seed, and times the last 10 s through `Replica.Apply`. A recording of a real cluster would have needed 46 GB and the whole machine, and would have gone out of date with each change of format.
The log has 80,312 commands in runs of 2 ms: changes, hosts' reports and floors. It has no open operations from hosts that never ran, so its heap starts at 1,204 MB and not the 1,530 of the recording.

The times of kinds are a least-squares fit to the times of whole runs, so the applier needs no clock. The replay also prints digests of all results and of the final records, which were the same before and after each step below. Other work added a field to results meanwhile, so across the whole stretch only the records' digests match.

## The result

These are three runs each, in turn, on a quiet AMD EPYC of 32 cores, with `GOMAXPROCS=8` and `--seed 77`. The later commit also has other work of that time, of which packing the feed saved 0.3 million objects. Its windows are still tables.

| | before (949e95ab) | after (3bd47797) | goal |
| --- | --- | --- | --- |
| µs a command | 37.4, 36.3, 33.4 | 39.2, 34.6, 34.1 | 18 |
| KB and allocations a command | 11.0 in 71 | 12.0 in 62 | |
| Heap, MB | 1,204 | 857 | 600 |
| Objects, millions | 7.89 | 4.03 | 1 |
| A collection, s of CPU | 1.71 to 1.92 | 0.77 to 0.83 | 0.3 |
| A fingerprint | 1.58 to 1.89 | 0.27 to 0.32 | a few tenths |
| A snapshot | 3.01 to 3.26 | 1.37 to 1.57 | a few tenths |
| A load, s on the clock | 3.7 to 4.5 | 3.8 to 4.6 | |

In the middle runs a rule edit took 20 µs, a member edit 27, a create 60, a delete 42 to 50, a report 13 and a floor 6, before and after.
About two fifths of a snapshot is now the ledger, and a quarter its fingerprints.

## What was built

- **`cow.Tree`** is a B+tree of bytes. A leaf is one block of at most 1 KB with no pointer: offsets, then keys, then values. A larger value has a leaf to itself. A branch has 30 children, and its copies share its keys.
  A generation edits its own pages in place, so a run of commands copies each page once.
- **Each tenant has one tree,** with its groups, VMs, names, members and referrers. Three trees for the whole fleet give the tenant of a VM, the tenant of a group, and the VM at an address of a tenant. Each host has one for its VMs.
- **`packgen` generates the codecs.** A conversion of each struct in the generated file stops compiling when a field is added, and a checksum of the layout keeps another build from misreading a snapshot.
- **A snapshot holds the records' bytes, and no index.** A load unpacks each record and stores it as a command would.
- **Usage compares two roots,** and skips the pages that they share.

## What each step gains by itself

These are single runs at full size, on four cores of a machine whose load was 30 to 85. Two runs of one build differed by up to a third there, so trust the counts, and only large differences in time.

| step | µs a command | allocations | heap, MB | objects, millions | collection, s | fingerprint, s | snapshot, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 60 | 71 | 1,204 | 7.89 | 2.4 | 2.1 | 4.3 |
| Fingerprints go by a plan for each type, and groups and VMs are in pages | 78 | 71 | 892 | 4.41 | 1.7 | 0.76 | 2.6 |
| A report reads its VM once, and a new VM is worded in a small map | 60 to 66 | 66 | 893 | 4.41 | 1.0 to 1.1 | 0.5 to 0.6 | 1.8 to 2.6 |
| Creates and scans are read ahead; receipts and all commands are packed | 57 | 64 | 888 | 4.40 | 1.3 | 0.32 | 1.4 |

At a tenth of the size, the plan alone took a fingerprint from 0.25 s to 0.17, and the pages took it on to 0.05. There a command took 53 to 58 µs before the pages, and 50 to 54 with them.
In the profiles, hashing results fell from 6.5% of the applier to under 3%, and decoding from 6.7% to 2.4%.

The tenants' pages and the fleet's trees take about 230 MB in 0.4 million objects, and replaced about 540 MB in 3.9 million. Of the 4.4 million that were left, 2.9 million were the windows' tables and scopes, and 0.5 million the feed.

Other shapes ran side by side, before and after, twice each:

| workload | µs a command | MB | objects, millions |
| --- | --- | --- | --- |
| `tiny-tenants` | 45 to 47, then 39 to 41 | 405, then 308 | 3.78, then 2.24 |
| `long-rule-lists` at half its size | 68, then 46 to 57 | 178, then 128 | 0.70, then 0.29 |
| `huge-tenants` | 38 to 39, **then 41 to 45** | 146, then 82 | 0.73, then 0.16 |

## What it costs

A read used to be a pointer, and now unpacks a copy. `BenchmarkLargeRecords` has the worst cases. All its records are in the cache, which flatters the old code: at a region's size its look-ups missed several times each.

| µs | before | after |
| --- | --- | --- |
| Read a VM | 0.03 | 0.8 |
| List 100 VMs | 9 | 120 |
| Pass over 5,000 VMs that a filter refuses | 300 | 5,000 |
| Sort 5,000 names for people | 520 | 1,600 |
| Two reports of a VM with 16 KB of user data | 33 | 69 |
| Add and remove a rule among 999 | 380 | 350 |
| The same, if each has a description | 300 | 1,100 |

Two things keep large records from costing more. A page with one large value is never written in place, so long texts are shared with it and not copied. And the last 64 large groups that were read stay unpacked, since one change may name a group 5,000 times.

Two reads no longer give the same pointer. Three places relied on it, beside those that compared rescues. A search of the text missed two, of which one let a VM probe itself. An API test caught that, and a search by types found the other.

The state holds these records only as they are packed, so a fingerprint can no longer show a field that packing loses. The generator and a test with every field filled take over that job. A load that alters a record is still found.

## Why a command is still dear

On the busy machine, a cache miss in a gigabyte takes 307 ns even with huge pages, and to allocate a command's 12 KB in 66 pieces of new memory takes 8.5 µs by itself.
So 18 µs allows for the garbage, about 30 misses in a row, and no work. A create writes to 7 leaves or more, and also to the window, the hosts in order of load, an operation, a debt, a receipt and the feed.

The profile is as flat as it was. In 26 s of samples, no function had over 4.5% to itself, with the containers and the runtime counted under their callers.

| part | share |
| --- | --- |
| The ledger: changes, floors, freezing and reading ahead for those | 24% |
| Planning a change, with placement | 12% |
| Writing pages and the fleet's trees | 12% |
| Reading ahead for pages, tokens and keys | 9% |
| Publishing for hosts | 6% |
| Records for the history | 6% |
| The allocator, within all of those | 17% |

The model's 13.5 µs came mostly from what it left out. We had guessed that pages alone would gain 1.9 times. But a hash trie's path and a record cost about as many new bytes as a tree's path and a leaf, and the old look-ups were read ahead already.

## Options

| option | outcome |
| --- | --- |
| Leaves of 512 bytes | 51 to 53 µs against 55, side by side, and 0.7 KB less garbage. It adds 0.43 million objects, so it was not taken. |
| Leaves of 512 bytes, and branches of 14 | 56 to 67 µs, and 0.47 million more objects. |
| Leaves of 2 KB | 59 to 66 µs, and 0.23 million fewer objects. |
| The tenant's own record in its tree | Not built. Tenants are 55 MB in 0.2 million objects. Nearly every change writes that record, so a tenant of more than one leaf would copy a further leaf and its path, in place of 480 bytes. |
| Indexes in the snapshot and the fingerprint | Not built. A load would only append. But a restart would no longer mend a wrong index, and one bug in an index would halt every replica that loads. |
| Addresses in each tenant's tree | Not built. A dozen reads ask who has an address with no tenant, so the fleet's tree would be needed too. Its keys are an address and then a tenant, which serves both. |
| Running the lanes less often between the replay's runs, in case they emptied the applier's cache | 66 and 71 µs side by side, so they do not. |
| [Applying tenants in parallel](parallel-apply.md) | Not tried again. Creates, deletes, reports and floors are over half of the time, and those share hosts, addresses and operations. |

## The collector

0.5.0 let a large heap grow to 8 times what was live, or 12 GB in a region, to make its long collections rare. That rule is gone, and a controller collects at three times what is live.
The collector's share of the time is (CPU of a collection) x (garbage a second) / (room for garbage). The first has fallen 2.3 times, and the room for a region's controller falls from about 9 GB to about 3.
So that share should stay near what it was, in collections that are under half as long and come three times as often, for a third of the memory. **That is arithmetic: no cluster has compared the two rules.**
