# Readers get frozen copies of the state

This supersedes the containers of [state-machine.md](state-machine.md#snapshots), where records lay in arrays under one lock.

## The problem

The API ran its closures under the state's read lock, at about 40 places. One list request with 30,000 labels between commas held that lock for 9 to 80 s,
and no command applied meanwhile. Capping the labels mends that request, but any dear read, now or later, would do the same.
So readers must hold nothing for which the applier waits. At a region's size (600,000 VMs, 100,000 tenants, 20,000 changes and 25,000 reads a second)
some reader wants every run of commands, so the state is published after each. A copy must then cost next to nothing, and so must the writes after it.

## Containers

Each map has 32-bit keys and pointers as values, and keys are drawn evenly. A write is a read and a set, and the map is published after each.
These are single runs of a throwaway benchmark, on four cores of a 32-core EPYC at a load of 10 to 15, with `GOGC=200`. The first and last rows are ranges over repeats.
`go test ./internal/core/cow -bench Map` times the chosen one.

| 600,000 keys | read, ns | write, ns | bytes a write | bytes a key |
| --- | --- | --- | --- | --- |
| built-in map, which cannot be published | 230 to 270 | 240 to 410 | 0 | 31 |
| cloning that map | | 5,900,000 | all | |
| `tidwall/btree`, degree 32 | 570 | 5,400 | 4,960 | 25 |
| the same, degree 8 | 820 | 4,300 | 2,520 | 37 |
| `benbjohnson/immutable` | 1,300 | 3,200 | 2,120 | 46 |
| `cilium/statedb/part` | 1,360 | 4,800 | 4,900 | 95 |
| our first trie, with a node for each bucket | 830 | 2,200 | 950 | 63 |
| **`cow.Map`**, whose nodes point straight at buckets | 220 to 240 | 970 to 1,160 | 790 | 19 |

A rule change writes two or three large maps and reads about ten times, so any of the libraries would have about doubled its cost. That is why `cow.Map` is ours.
Ordered indexes stay B-trees, since a rule change writes none.

A writer passes a *generation* to each write, and changes in place what that generation made. So freezing is a copy of one struct, and a new field needs no code of its own.

Not built, and so not measured:

| option | why not |
| --- | --- |
| Two copies of the state, which readers and the applier swap | Twice the memory and the work, and a slow reader still keeps other readers from newer commands. |
| Chains of versions in a concurrent table | The cheapest write. But old versions either linger, or must be freed by counting readers, and then a copy that is kept too long answers wrongly. |
| Built-in maps for the applier, and a second goroutine that folds its changes into tries | The applier would pay least, but every index is kept twice, and each answer waits for that goroutine. |

## What is not in those containers

- **The ledger** changes hosts and windows in place, since the link reads them in every round. It notes which have changed, and publishes small copies of those.
- **A tenant's table** is one flat array, of 2 MB for 100,000 VMs, so it cannot be copied for each change. The window keeps the table's encoding and appends each edit to it, as a host's feed does.
  A reader who needs the table builds it from those bytes. Only `explain` and a pending quarantine do, and only while the tenant has a rollout. The applier encodes it afresh once the edits outweigh the rest.
- **Receipts** would have cost three more copied paths for each change. Readers need only ask whether a key has an answer, so that index is a concurrent map, and the rest is the applier's alone.
  The API no longer refuses an outdated attempt before the log does.
- **Waits** were tested by the applier, so thousands of them were also a way to hold it up. It now leaves a list of the tenants that it touched, and two goroutines test the waits.

## What it costs

`GOGC=200 GOMAXPROCS=4 go test ./internal/controller/state -run xxx -bench Region -benchtime 3s`, in turn with the commit before the containers, on a 32-core EPYC.
Only the first pair of runs had the machine's host to itself. The other two are in brackets.

| | before | frozen after each run |
| --- | --- | --- |
| a rule change with its confirmation, in runs of 1, µs | 14.9 (18.9, 24.1) | 24.6 (20.7, 21.3) |
| in runs of 4 | 12.0 (15.1, 17.1) | 17.0 (17.7, 16.2) |
| in runs of 32 | 12.0 (15.7, 17.0) | 16.3 (15.3, 16.7) |
| a VM by name, with its status, µs | 2.0 (2.8, 3.6) | 3.5 (3.8, 4.1) |
| capturing a snapshot for the disk, ms | 53 (79, 80) | 22 (26, 23) |
| live heap, MB | 1,249 | 1,420 |
| one collection, ms | 360 (389, 490) | 729 (904, 800) |

So a change costs the applier about 4 or 5 µs more, of the 50 that it has at 20,000 a second. In a profile, freezing is 1.6 µs of that, and copying the paths of groups and tenants about 1.5.
**A collection takes twice as long,** which we did not expect and have not traced. Our guess is that the collector now meets records in the order of their hashes, and no longer in that of their allocation.

The same calls ran `kestrel-peak` for 15 s at 4,000 changes a second. In the quiet pair the controllers took 6.9 cores before and 7.3 after, and p50 went from 22 to 23 ms.
The p99 of each five seconds was 65 to 82 ms before, and **85 to 125 after**. The bench called the other four runs inconclusive, so one pair is all that we have.
Since then the applier wakes no goroutine that has nothing to test. That was not timed.

All of 0.4.0's changes up to 22c056be were then run in turn with c68e61d, by `palisade-lab bench workloads/kestrel-peak.json --duration 20s --seed 41`. Every promise held, and nothing was refused.
The machine's host was busy during the first two pairs, so only the third says much. This does not tell the frozen copies' cost from that of the other changes.

| three runs | c68e61d | 22c056be |
| --- | --- | --- |
| p99, ms | 96, 100, 50 | 104, 68, 57 |
| p99 of small tenants, ms | 60, 62, 27 | 70, 46, 37 |
| controllers' cores | 5.9, 5.6, 6.2 | 6.4, 6.5, 6.5 |
| seconds that the cores waited for the host | 97, 158, 14 | 49, 16, 3 |

## What still takes the replica's locks

[lanes.md](lanes.md) supersedes this section.

Acknowledgements and leases are the link's, and not in the state. Until the link publishes them too, three kinds of read take its locks, each for a bounded time.

| read | holds commands up for | bounded by |
| --- | --- | --- |
| the progress of a change | one pass over the tenant's hosts | two callers at a time, in turns that tenants share |
| the fleet's overview | 256 hosts at a time, or one pass over the tenants with rollouts | all callers share one, which rests nine times as long as it ran |
| a digest or a backup, for operators | the capture above | callers of a digest share one; a backup is charged 60 MiB of the API's memory |

## The pause of a capture, and keys

Capturing a snapshot marked every window and copied every host, which was the 22 ms above. The frozen copy now points at each window's own table, and the ledger counts its snapshots.
A window whose count is behind copies its table before the next write. So a capture is a freeze, and one pass over the tenants' queues of receipts.

A key lasted for 400,000 writes, which is 20 s at 20,000 a second. Raising that count would have cost a quiet cluster 500 MB in the end, and a clock alone could be set forward.
So a key now lasts for the longer of 400,000 writes and three minutes. With millions of keys, one array would have been copied for about 100 ms whenever it grew (by estimate), so the queue is in chunks.
The concurrent map had a heap object for each key, which was already 8% of all objects at 400,000. The index is now 256 built-in maps with no pointers.

## Catching a writer

A write through a pointer from `Get` compiles, and shows only as a rare wrong read. So `cowtest.Guard` takes a checksum of all that a copy reaches, and checks it after the next command.
The fixtures of `state` and of the API use it, and the first also compares the frozen ledger with the live one, which catches a change that was not published.

## Wrong guesses

- **"Any hash trie reads as fast as a built-in map."** The first had two dependent cache misses at each level, and read up to ten times slower.
- **"The socket reader's look at the state is only a lock to remove."** It was how intake yielded to the applier. It now waits on a channel that the applier closes.
