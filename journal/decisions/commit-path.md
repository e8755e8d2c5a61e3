# Why a commit was slow, and what starts a spell

This follows [where a region's time goes](../measurements/where-time-goes.md), and [pages](pages.md).

## The problem

In a region on separate machines a commit took 46 to 71 ms, and a change has two or three. The slowest 1% of changes queued for a second or more, in spells that nobody had traced.
We suspected a snapshot, and that the log's goroutines waited for cores that reads held. **Both guesses were wrong.** With no reads at all a commit still took 61 ms.

## How it is measured

While Go's execution trace is on, a replica marks each message, and each step of an entry (`consensus/trace.go`). The bench takes such traces with its profiles. Times below are means over commands, and a message is matched at its two ends.

## The way of a command

Through a follower among five voters, a command crosses the network five times: to the leader, to the followers, back, word of the commit, and another follower's hash.
It waits for two paces of 2 ms and one sync. It passes between goroutines about ten times, and each of those took 0.1 to 0.9 ms. That is at 4d38f63b, in 6 s of a region's steady load, on five controllers of 8 cores:

| step, ms | the leader | the followers |
| --- | --- | --- |
| Proposed, until it is sent or appended | 2.2 | 1.1 to 1.3 |
| Until it is on this disk | 1.4 | 0.5 to 2.8 |
| Until it is known to be committed | 4.7 | 4.0 to 5.6 |
| Waiting for the applier | 11.6 | 1.1 to 7.0 |
| Its stride | 3.6 | 1.1 to 2.5 |
| Until most voters, with the leader, have repeated it | 3.8 | 12 to 15 |
| Until it is shown | 1.8 | 0.3 to 1.1 |
| **From appended to shown: p50 / p99** | **12 / 219** | **10 to 13 / 175 to 187** |

A crossing took 2.7 ms, from one replica's core to the next. So the network and the disk explain about 15 ms, and the whole commit took 18 to 24. The leader collected once in that trace, and that is nearly all of its line and of the followers' wait for it.

## What was wrong

1. **Results counted only at the ends of long batches.** An applier that was busy joined up to 512 commands, which took 15 to 40 ms. A replica compares a hash only once it has come that far itself, and the batches of three voters seldom ended together. So a result waited for its own batch and often for another.
2. **The kernel took the applier off its core.** It had 56% of a core in the profile, and was running for up to 84% of the time in the trace. A line grows fast in that range.
3. **Thousands of handlers queued for the core's lock,** and Go hands a contended lock on in turn. The leader's readers of messages waited for it 28% of one core's time.

## What each change gains

These rows are single runs on a quiet machine of 32 cores, and each includes those above it. Five controllers held a region's state and took its changes, with 12,000 reads a second and 3,000 live hosts, nearly all stubs. The first run loaded the state, and the others began from its copy.

| | mean commit, ms | the applier is busy | p99 of each 5 s, ms |
| --- | --- | --- | --- |
| Batches of up to 512 | 53.5 | 72 to 81% | 345 to 1,360 |
| **Strides of 32, or a quarter of a backlog** | 44.8 | 74 to 78% | 323 to 688 |
| **The applier has a thread of its own, at nice -10** | 34.5 | 61 to 63% | 246 to 302 |
| Collections start 2 s early, so that nobody need help them. Not kept. | 33.9 | 58 to 62% | 156 to 542 |
| An entry does not wait for the leader's last sync. Not kept. | 53.0 | 65 to 68% | 397 to 681 |

Strides cost about a third more messages from each follower. The early start sometimes ran two collections in a row, and shortened none. The last row made hardly more entries, since the pace sets their number. Why it was worse is not known.

All five runs had these changes, **whose own gains were not measured:**

- Proposals and reads reach the core through one goroutine. The leader's readers still wait for the lock about as much, now for each other.
- Fingerprints and usage work in stints of 1 ms, as snapshots did, and so does all of a snapshot. Each had taken a whole core for 0.1 to 0.9 s, the first two on all controllers at once.
- A snapshot encodes the ledger a piece at a time. It had held 160 MB for that. The history writes each megabyte as it comes.
- Editions are made as they are released. That was 5% of the applier's profile.

On separate machines the mean commit went from 71 ms at 003a2f96, to 41 with strides at cab9fe83, and to 24 with the thread at 4d38f63b. Each is one run, on other machines, and with other changes too.

## A spell is a collection

Each controller marks its heap for 0.2 to 0.6 s in every 8 or 9. Meanwhile a command takes 125 to 200 µs in place of 60, so the applier falls behind by 50 to 150 ms. Admission used to answer that with a narrow window, which made it a second.
If the leader collects, every result waits. If a follower does, its clients and its racks do.

| where the leader's applier spent one collection | ms |
| --- | --- |
| Running, at about twice the usual cost of a command | 403 |
| Waiting for a processor, mostly after Go had preempted it, which it does every 10 ms | about 160 |
| Waiting for the core's lock | 56 |
| Helping to mark, within the first | 10 |

So it is not the help with marking, which `gctrace` had suggested. It is the write barrier: each pointer that is written costs a look at a mark bit, and most of those miss the cache. `replay --collecting` shows that cost alone.

| µs a command in the replay: median (range) | with no collection | beside one |
| --- | --- | --- |
| Before | 42 (40 to 52) | 82 (73 to 93) |
| **Reading ahead keeps its places on the stack, and less is cleared twice** | 42 (41 to 49) | 76 (71 to 88) |
| Nodes of `cow` are copied with no barrier, and only the old node is shaded. Not kept. | not run | 72 (61 to 76) |

Four replays ran side by side on that machine, on 8 cores each, three or six times. The ranges overlap. The last row is sound under Go 1.26's barrier, but rests memory's safety on that, which is too much for 5%.
[The patch](commit-path.patch) has it, and the early start.

## What is missed, and what stands in the way

**Collections still set the p99,** and a command still takes 40 µs where the goal is 18. The heap is 657 MB in 2.1 million objects, and a region's controller takes 5 GB.

- The profile is flat, also at 5,000 samples a second. The allocator has about a fifth, searching pages 8% and reading ahead 10%. No place makes over 6% of a command's 13 KB.
- A tenant is about fifteen objects, in the store, the tokens, the ledger and the feed. Tenants and operations in pages would remove two or three of those, so they were not built.
- Decoding is under 3%, and its output would have to cross cores. It stays in the applier.
- Scopes, the index of groups and the ops for single hosts are about a tenth, and no result of a command needs the scopes. They are the next part that could leave the applier.
- Five controllers mark for about a quarter of the time between them. If they all collected at once it would be a twentieth, which would mend the p90 and not the p99.
- Followers could tell each other what they have written, and so learn of a commit one crossing sooner. That is 12 more messages for each entry, and a second place that counts a quorum. It was not built.
- Whether the windows' pages slowed a command is still not measured.

## What went wrong

The first version gave the machine each entry by itself. That changed the order of the simulation's messages, and three scripts failed on one seed each: `TestAnElectionEarnsADeafHostNoVouch`, `TestAPartitionedHostTakesNoNewVM` and `TestAControllerThatMisreadsHaltsAlone`.
Small entries are now joined, as they were before, and those seeds pass. **That mends none of them.** The second also fails on 2 of 20 seeds at 003a2f96, and on 3 now: a VM takes over 3 s to leave a host that is cut off and slow.
The other two pass 20 seeds, and their failures were not explained. In one a witness vouched for a deaf host, and in the other a host was not served 1.5 s after the controllers returned.

They were followed up later:

- The vouch showed on 2 of 150 seeds (67 and 75). The network had repeated a request that was 2.8 or 1.6 s older than the host's newest, from before it knew that it was deaf, and a witness with no controller vouched for it. Safety did not rest on that, since a witness reports every vouch. It now refuses a request that is older than one which wanted no vouch.
- The VM's move passes 150 seeds since f4ca18e2, which mended the late word that a host is cut off.
- The script of the misread passes 200 further runs, and its one failure was never replayed. `zone-cut_of_15` broke the same promise on seed 0 at 2eb6f795: a healthy host got its grant, the update with that grant's version never came, and it did not ask again for a whole renewal. b52390d6 mends that, though the seed already passed before it, by another order of messages.
