# Windows in pages, and the feed in segments

The replay of a region's log should take 18 µs a command, and hold 600 MB in a million objects. With groups and VMs [in pages](pages.md), it held 889 MB in 4.4 million.
A controller had each tenant's policy three more times: in a host's `policy.Table`, in that table's encoding for readers, and in an index of four slices for each group.
At a tenth of the size the largest part was the feed, which grows with the rate of changes and not with the fleet: 62 MB of 172 were the ops that only some hosts are sent.

Figures are from `palisade-lab replay workloads/region.json`, on a machine that had two to three times as much work as cores. Bytes and objects are steady there, and times are not. **No quiet run has been made.**

## The feed

Each change with local ops kept a struct with a sieve of 128 bytes, its ops, and 12 bytes for each host. Now it is one packed string, with 4 bytes for each host and a sieve only past 16 hosts. Small ones share segments of 32 KB.

| at a tenth of the size | before | after |
| --- | --- | --- |
| Local ops in the heap's profile | 62 MB | 24 MB |
| `BenchmarkLocalsOfALateHost`, one run | 6.4 µs | 5.3 µs |

The common ops were already one slice for each tenant, and took 7 MB. The feed still has two objects for each tenant, and up to three more for one that has lately changed.

Decoding and publishing stay on the applier. Since commands got a generated codec, decoding is 3 to 4% of it, and publishing 6 to 8%. Another goroutine would save no CPU, and would add a wake-up to the way of every change. That was judged from the profile, and not built.

## Windows

| option | verdict |
| --- | --- |
| An old root of the store's own tree | Not built. It would save the 100 MB that the facts now take. But hosts' snapshots would come from records and their updates from ops, so quarantines, blocks, lists and floating addresses would be turned into policy twice, and a difference would be a leak. |
| Only the encoding while a small tenant is settled, and a table while it rolls out | Not built. Half of all changes are of tenants with some 30 rules, and each would build a table and an index: by estimate, 3 to 5 µs a command. |
| A root for each pending change | Not built. A full window has 200,000, and each would keep about 2 KB. |
| **A tree of the window's own, two old roots and the ops since** | Chosen. The ledger still takes only ops, and the stored format is unchanged. |

`policy.Facts` has the newest facts. When a change lies above the floor, the window keeps the root from before it and the ops since, which is what `LoadTable` reads.
A busy tenant never settles, so it also keeps a later root, which becomes the old one once the floor reaches it. Scopes come from a second tree, of counted sets, which is derived and changes in place.

| at full size | before | after |
| --- | --- | --- |
| Heap | 856 MB | 657 MB |
| Objects | 4.02 million | 2.12 million |
| Garbage of a command | 12.0 KB in 62 objects | 13.0 KB in 65 |
| The ledger's share of the applier's profile | 24% | 25% |
| A command, in three runs in turn | 58, 58 and 66 µs | 75, 80 and 69 µs |
| CPU of a collection | 1.0, 1.2 and 1.3 s | 1.0, 1.1 and 1.1 s |
| CPU of a load | 16, 15 and 16 s | 18, 19 and 17 s |

Both give the same digests of results and contents. Windows now take about 155 MB in half a million objects.

**The guess that pages would also be faster was wrong.** A command was slower in all three pairs. The ledger's share barely rose, so either the machine's load differed, or copied leaves push other things out of the cache. A quiet run must settle which.
A collection gained little, too. Two costs that the replay does not show are gone: the applier cloned each table that it touched after a snapshot, and a tenant's encoding was written afresh whenever its edits outweighed it.

In the first form, the ledger took 27% of the applier against 22%, much of that in the index. A change of groups counted the whole new form of a VM, and later uncounted the whole old one.
Now it counts only the groups that differ, and a wide tenant's pages are read ahead. Those two were not measured apart.

What is left to gain: a settled window is written to a hash trie of all tenants, which takes 4% of the applier, and a rule is looked up once to see whether it is new and again to store it.

## How it was checked

[The old ledger ran beside the new](windows-beside.patch), inside it, in the short tests of the simulation, the ledger, the state, the replica and the importer.
After each change and each move of a floor, the two had to agree on scopes, on each host's ops, on freed addresses, on confirmations and on turns. They also compared the whole window and one host's snapshot, always in a small tenant and now and then in a large one.
The simulation made over 950,000 such steps, with 197,000 narrow scopes and 667,000 snapshots, and they never differed.
Three tests failed in that run. One compares the ledger's memory, and saw the old ledger and a new scratch field. Two of the simulation's failed in the same way without this change.

`TestAWindowIsWhatATableMakesOfTheSameOps` stays as the oracle. It gives the same ops to a host's table, and derives the index, the turns and the freed addresses from that alone. The mutant `window-drops-old-root-early` shows that it bites.
