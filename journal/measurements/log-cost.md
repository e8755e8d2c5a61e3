# What the log costs its leader

## The problem

Raft, the peers' transport, the WAL and Go's wake-ups were a quarter of the controllers' CPU at `kestrel-peak`, and nine controllers served 0.6 times what three did on the same cores.
A region adds 25,000 reads a second.

The cost is in messages and syncs, and not in commands: a sync takes about 140 µs of CPU, and a message, by estimate, about 60 at its two ends. So the roofline is a count.
An entry needs three messages and a sync for each follower that votes, and one message for any other.

Two things exceeded that. Each member's batch of reads caused its own heartbeats to every voter, as fast as the last batch returned, and the library followed many of their answers with an empty append.
And a member with no vote cost as much as a voter.

## The changes

- **Reads** left the library. All batches share rounds, and both requests and rounds are paced. A sure voter's request in the leader's term counts as its answer, so among three voters it is answered at once.
  The model's check that no deposed leader can confirm a read already covers that: it asks only whether a quorum is still in the term. A mutant shows that an unsure voter's request must not count.
- **A member with no vote** gets an entry in one message once that has committed, applies it before writing it, and writes and answers once a tick.
- **Forwarded commands** share one allowance of messages among the followers, where each had three in 2 ms.

`BenchmarkSpread`, one run of 2 s each, on four cores of a busy machine. Cores are all members and the load together. Arrivals are the leader's reads of its sockets in a second. Trust those counts more than the cores: nothing changed in the first row.

| members, voters | commands, reads a second | arrivals, before and after | cores | a read's p50/p99, ms | what acts |
| --- | --- | --- | --- | --- | --- |
| 3, 3 | 2,000, 0 | 1,931, 1,951 | 0.39, 0.49 | | nothing |
| 3, 3 | 20,000, 0 | 2,195, 2,086 | 0.57, 0.60 | | nothing |
| 3, 3 | 2,000, 25,000 | 9,836, 4,424 | 1.26, 0.76 | 0.7/6.5, 1.8/5.7 | reads |
| 5, 5 | 20,000, 0 | 3,787, 2,975 | 0.96, 0.75 | | forwards |
| 5, 5 | 2,000, 25,000 | 17,449, 5,644 | 2.32, 1.06 | 1.4/12.5, 4.1/8.9 | reads |
| 9, 3 | 2,000, 0 | 4,601, 2,942 | 0.95, 0.63 | | no vote |
| 9, 3 | 20,000, 0 | 8,675, 4,304 | 1.63, 0.94 | | no vote, forwards |
| 9, 3 | 2,000, 25,000 | 14,410, 6,266 | 2.29, 0.99 | 2.3/18, 3.6/9.8 | all |

The price is 1 to 3 ms on a busy cluster's median read. At 20,000 commands a second, p99 until every member had applied one was 11 to 12 ms.

The first form had a member with no vote put off every answer. A leader that looks for the end of a log sends nothing until it is answered, so each election would have stalled that member for a tick or two. It now answers at once until it is in step.

## What is left

At `kestrel-peak` on a quiet machine (af13c3b7; 7.7 cores), reading peers' messages took 6.4% of the controllers' CPU, writing the log 3.6% and proposing 1.6%. That is 0.9 cores, with the replicas' reports to the leader.
Go's scheduler took 12%, for all parts together. A commit took 2.4 ms on average. **With three voters and few reads, nothing here made an entry cheaper.**

**Nine controllers were not shown to serve more than three.** The one pair of runs, at 10,000 changes a second on 400 hosts, was on a machine with no cores to spare, and nine refused 16% against 2.5%. Only its shares mean anything.
On a member with no vote, messages and the log took 6 to 7%, and applying 47 to 58%. So the applier is what repeats now. A tenth of that was the history's queue, which copied its records as it grew. It now begins with room for as many as the last flush took, which was not timed.
Cutting it into short runs was tried first, and dropped: each run writes a mark, which changed what a torn file keeps.

| option | why it was not built |
| --- | --- |
| Reads under a leader's lease | Their safety would rest on clocks, and an election could no longer start on a refusal. |
| Treat the voters beyond the nearest majority as if they had no vote | It would save two messages of six and a sync of three, or about 0.3 cores. But a commit would wait for one given follower, and no longer for the quicker of two. It is the next to try. |
| Pack the messages' envelope by hand | Encoding and decoding are 1.4% in all. |
| A longer pace | [Tried before](../decisions/store.md#the-pace-again). |
