# Fewer trips for a change

## The problem

In 0.5.0 a wide revocation crossed the network 16 times, a swap 24 times and a create 18 times. Of the first two, 12 and 18 were between zones.
[Repeated results](repeated-results.md) took two off each through a follower, and [amendments](amendments.md) took the pull out of a create.

## Crossings

`TestTheCrossingsThatAChangeTakes` counts them in the simulation, where a crossing is 30 ms and all else is far shorter. Each cell has a revocation, a swap and a create of a tenant on all 15 hosts, in three zones.
The totals include the client's request and answer. The client is in its controller's zone.

| all crossings | 3 voters, follower | 3 voters, leader | 5 voters, follower | 5 voters, leader |
| --- | --- | --- | --- | --- |
| With amendments | 14, 22, 14 | 14, 22, 14 | 16, 25, 16 | 15, 24, 15 |
| And the answer from the advance | 14, 22, 14 | 12, 20, 14 | 15, 24, 16 | 13, 22, 15 |

| between zones, with 3 or 5 voters | follower | leader |
| --- | --- | --- |
| Both changes | 8, 12, 8 | 6, 10, 8 |
| Without senders in the zone | 10, 16, 10 | 8, 14, 10 |
| Without the answer from the advance | 8, 12, 8 | 8, 12, 8 |

## A rack's sender is in its zone

The leader's beat names each zone's senders, so that no two replicas judge by different records. With five voters the leader sent to nobody. It now sends if it is the last replica of a zone that has hosts.
A prototype always preferred the zone. That would give one replica a whole fleet whose hosts are nearly all in one zone, so a zone is shared by all once its replicas would have over twice their even share. That bound is reasoned, and was not measured.

## The answer comes from the advance

The answer waited until most voters had repeated the results of the advance that confirms the change. But the advance is committed by then, and what it confirms follows from the agreed state alone: `View.Confirms` is a dozen lines.
The applier's own unchecked result only says whom to wake, so both must agree. A later read waits for all that is committed, and so never says less.
It serves only a change that asks nothing of a VM, since any other answer reads the state again. A bit that flips in the decoded advance is no longer caught before the answer, and memory is assumed to be sound.

The simulation first called this unsafe. It had compared a restarted controller's replay with the log's present, in which a restore had put everything on hold.

**Not built: answering from acknowledgements, before the advance is logged.** It would save three more crossings. But a read could then say `committed` after a client was told `enforced`, unless reads of a stage waited for the log, and a lost leader would make them wait for an election.

## The timers are not where the time goes

Each row is one run of `kestrel-peak` for 12 s, with seed 7101, on a quiet machine of 32 cores. [The patch](fewer-trips.patch) makes the three constants variable.

| change | p50/p99 ms | mean commit, ms | controllers' cores | updates a second |
| --- | --- | --- | --- | --- |
| None | 11.6/46.5 | 2.5 | 6.27 | 318,000 |
| Entries and forwards are paced at 0.5 ms, not 2 | 11.7/45.9 | 2.3 | 7.12 | 326,000 |
| The step never sleeps | 10.3/42.6 | 2.5 | 7.03 | 319,000 |
| Rounds are spaced at 4 µs a host, not 13 | 11.3/45.7 | 2.5 | 6.28 | 322,000 |
| At 30 µs | 10.9/60.6 | 2.4 | 6.08 | 215,000 |

We expected the pace to be worth a millisecond on each of three commits. It is worth 0.2, since an entry waits for the write under way in any case. The step's sleep is worth 4 ms at p99, for three quarters of a core. All three stay as they were.

**The goal of 35 ms and 3 cores is missed.** Closer spacing sends no more updates, so rounds are clocked by the hosts. Their workers take 14 cores, or 44 µs an update, and each host gets one every 12.5 ms.
A wide swap waits for up to one round and then takes one, twice. That is 25 to 50 ms before any commit, so on one machine only a cheaper update at the hosts can reach 35.
The rounds are not the controllers' main cost either: a third fewer updates saved 3% of it. A profile at a tenth of the hosts, on four busy cores, was flat. Requests had 15%, lanes 14%, the applier 13%, the log's writes 12%, its messages 11% and the step 8%.
