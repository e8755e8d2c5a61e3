# Editions, lanes and tallies

This supersedes the locks of [snapshots.md](snapshots.md#what-still-takes-the-replicas-locks), and the unspaced rounds of [rounds.md](rounds.md). [docs/design/link.md](../../docs/design/link.md) has the design as it stands.

## The problem

At 20,000 hosts, 0.3.1 refused half of 10,000 changes a second, even from hosts that did almost nothing. A host's update and its acknowledgement cost a controller 7.6 µs, and half of that was under one mutex.
The leader's was 87% busy. Its applier spent over half its time waiting for that mutex, or for the state's lock, which it held while it waited. So added cores gave nothing.

## The roofline

A change at p99 takes about 3.3 rounds and 15 ms. For 100 ms a round may take 25 ms, which at 20,000 hosts is 800,000 updates a second.
A bare trial, with no leases, chases or collector, spent 2.5 µs on each, system calls included. That is two cores.

`GOGC=200 go test ./internal/controller/replica -run xxx -bench Round` plays such rounds through the product's code, with renewals and no system calls. One run on a busy EPYC:

| part | ns for each update |
| --- | --- |
| A lane's turn: following editions, building the update, opening and tallying its acknowledgement | 1,414 |
| Sealing, with the rack's bundle | 647 |
| The leader's step: hearing, sharing, leases and planning | 334 |

The cipher is 0.9 µs of those 2.4. In the running product at Kestrel's peak, a lane spends about 7 µs on an update, of which 2.7 are `sendmmsg`.
On loopback that call also does the receiver's kernel work, and many updates there travel alone.

## How a lane reads the feed

| option | outcome |
| --- | --- |
| Each lane keeps its own copy of the feed | Not built. Memory and the work for a change would grow with the lanes. |
| A copy-on-write map from tenants to logs | Not built. By [snapshots.md](snapshots.md) it costs the applier 1 µs and 800 bytes for each write, two or three times a change. |
| **Chosen:** a log is an immutable header over slices that are only appended to. An edition lists the new headers, and each lane files them in a flat array. | Publishing is 0.4% of the controllers' CPU at the peak, and following 0.8%. A pull takes a tenant's newest header, and cuts it back to its frozen state. |

The tracker and the planner used to read the applier's windows. They now read frozen ledgers, for which a window's pending changes and members are copied on write.

Every lane sends from a socket of its own, but one goroutine reads. The kernel could steer datagrams only by their bytes, and a host's id says nothing of its rack.

## What a lane tells the leader

The plan was a report of what is *not* owed: "none of my racks' hosts owes a barrier up to W, but for these". It was not built.
Its safety would rest on every lane's marking of barriers, and on sender and leader agreeing which hosts a rack has while racks pass between replicas. A host that either forgot would count as having answered.
Heads would still have to be shared, for replicas that step in.

A tally lists the hosts that *have* answered. The leader's cost still grows with the fleet, but is small enough. `go test ./internal/core/rollout -run xxx -bench HearRound`:

| for each host | bytes | ns | at 800,000 a second |
| --- | --- | --- | --- |
| A whole acknowledgement | 24 | 101 | 19 MB/s, and 8% of a core |
| In a tally | 4 | 26 | 3 MB/s, and 2% |

A tally leaves out the filter's token, so the hearer must work out the session. `internal/lab/model/tallies.go` checks the rule, and finds a wrong credit once any of its four conditions is dropped.
Two tallies may be merged only if they name the same latest join. To take the later of the two would credit a new filter with the old one's head.

## What each change gains

These ran on one 32-core EPYC, which also ran the hosts and the driver: `palisade-lab bench workloads/kestrel-peak.json --real-hosts 500`, on fresh seeds. Nothing was refused, and every promise held.

**Editions, lanes and tallies** (7b53f7e8) cannot run apart. They were timed in turn with the commit before, for 10 s each.

| three runs | p50, ms | p99 | small tenants' p99 | controllers' cores |
| --- | --- | --- | --- | --- |
| Before | 14, 14, 17 | 43, 49, 51 | 34, 37, 38 | 7.3, 7.4, 7.7 |
| After | 10, 9, 12 | 30, 33, 38 | 20, 21, 26 | 7.6, 7.5, 8.3 |

The next settings took turns within one run, for three phases of 3 s each. One stall decides the p99 of so short a phase, so read the lowest.

| each adds to the row above | p99, ms | small tenants' p99 | cores | outcome |
| --- | --- | --- | --- | --- |
| None | 29, 49, 26 | 21, 32, 19 | 7.4, 7.2, 7.2 | |
| The reader naps for 250 µs while datagrams trickle in | 29, 56, 52 | 19, 34, 38 | 6.8, 6.8, 6.8 | Kept. Its effect on p99 needs a longer run. |
| A round rests 8 µs for each host, and 200 µs for each of up to 20 racks | 35, 35, 45 | 18, 18, 24 | 6.4, 6.5, 6.5 | The rest for racks went: 6 ms is too much for a third of a core. |
| A round does not wait for the last one's answers | 37, 33, 35 | 20, 18, 19 | 6.4, 6.4, 6.6 | No gain, so it went. |

The rest for each host stays, to bound a lane's share of a processor. At Kestrel's size it is shorter than a round takes anyway. It was not timed by itself.

| change | its gain by itself |
| --- | --- |
| Chases by rack | A lost bundle costs one datagram, where it cost 40. That is counted in a test, and was not timed. |
| The planner repeats only what the log refused | An advance that waits 5 s for the log is proposed once, where the old rule made that 50 times. It was not timed. |
| The quickest host relays, and a host's keys for the witnesses are derived once | Neither was timed. |
| A sieve before the search for a host's own ops | `BenchmarkLocalsOfALateHost`: 14.6 to 3.4 µs. For hosts that keep up it gains nothing: 1,691 against 1,698 ns in `BenchmarkRound`. |

With the third row's settings, one run of `restless-fleet` gave tenants with no VM on a slow or dead host a p99 of 35 ms, as on a healthy fleet. Every promise held.

## What is missed

This is how things stood when lanes were new. [The runs on separate machines](../measurements/separate-machines.md) came next.

**Kestrel's peak takes about 6.8 cores, and the goal was 3.** Lanes are 36% of that, the step 8% and the reader 4%. So the rest is over 3 cores by itself. System calls are 28% of the whole, and Go's scheduler 13%.

**`kestrel-x5` is far from 100 ms.** It has run once, on 19,500 stubs, with 4 s at 2,000 changes a second, 4 s at 5,000 and then 10,000, under changing settings. The checker did not finish, so this says nothing of the promises.

| seconds | answered | refused | p50, ms | p99 |
| --- | --- | --- | --- | --- |
| 0 to 5 | 11,693 | 0 | 199 | 726 |
| 5 to 10 | 32,490 | 275 | 275 | 984 |
| 10 to 15 | 40,316 | 7,533 | 394 | 2,578 |
| 15 to 20 | 11,235 | 0 | 1,473 | 4,300 |
| 20 to 25 | 10,367 | 12,497 | 6,016 | 9,713 |

The five controllers took 13 of the 18 cores that they shared with the driver: lanes 33%, appliers 14%, handlers 13% and steps 11%. No lock is left to explain that.
The one worker that was profiled was 78% busy, with 1,430 agents on its core. Our guess is that those cores set the length of a round, and we have not shown it.

The profile does show that lag feeds on itself. An update looks through all that its host lacks, so searches for local ops were 4.8%, partial updates 2.1%, and clients' questions about progress 1.4%.
The sieve answers the first, and has not run at that size. `region` has not run either.

What to try next, in order:

1. Run it with hosts on other machines, which tells their cost from the controllers'.
2. Limit the racks in flight while round trips grow. Where hosts share cores, a round that leaves all at once waits in their queues, and a barrier then takes nearly two rounds in place of one.
3. Seal one body for a rack. That halved the bare trial's cost, and would spare each host a second message. It is not built, since sealing and opening were only 8% of the controllers' CPU here.

## Tried, with no gain

| sealing 120 bytes, ns | one key | 100,000 keys in turn |
| --- | --- | --- |
| AES-GCM | 217 | 653 |
| ChaCha20-Poly1305 | 290 | 515 |
| XChaCha20-Poly1305, which stays | 357 | 672 |

AES loses its lead to the cache, as [link.md](link.md#the-cipher) found. The shorter nonce would save about 0.3 µs an update, but leaves no room for both a random salt and a counter.

## Wrong guesses

- **"Taking the lock away will save CPU."** It saved time. Rounds clock themselves, so they came more often, and the controllers took as many cores as before.
- **"A large tenant's hosts need only be visited as a round begins."** They do, but other code took the mark that the visit left for "a round is coming". Without it, a slow host was told to pull what the next round would have brought. A script of the simulation caught that.
- **"Another replica's round will bring what a grant needs."** It may stop short of the grant's version, or never come. One of about 10,000 new seeds showed it, after a follower's restart.
