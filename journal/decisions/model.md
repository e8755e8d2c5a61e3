# The models

## The problem

The early model left out panel changes, clones and reboots, and the design has changed since: seats belong to addresses, a fence needs only enough seats to break a majority, and a witness vouches for sessions newer than its head.
The faults that matter here take six to thirteen particular steps, which random simulation rarely draws (see [restarted-voter.md](restarted-voter.md)).

The models are Go, in `internal/lab/model`, so that `go test` runs them with no other tool. The search is breadth first and compares whole states, so a pass is exhaustive and a failure is a shortest trace.

    go test ./internal/lab/model                         # seconds
    go test ./internal/lab/model -v -large -timeout 1h   # minutes, and up to 9 GB

## Leases up to 0.2.3

This model, in which the wait starts at the fence, is in 2efc5a8. [The next part](#leases-that-count-from-the-last-grant) replaces it.

One host, on up to two machines, with its sessions, renewals and polls; the log; and the witnesses. The promise: a machine that holds a lease has a session that barriers wait for, and holds every confirmed version.
Also, a host that only reboots is never refused as a clone. Replicas lag by any amount, answers take any time, and the host's agent restarts at any point.

| size | states |
| --- | --- |
| three seats, two changes of panel, two sessions | 128,489 |
| three seats, a witness restarts or is declared off | 49,362 |
| a reboot, four sessions | 39,103 |
| a clone and a change of panel | 198,627 |
| large: five seats, one replaced | 553,610 |
| large: the panel grows from none to three, with a reboot and a witness's fault | 7,663,528 |
| large: a change of panel and two faults of witnesses | 9,297,096 |
| large: a clone, a reboot, three sessions | 14,189,660 |

All hold. Sixteen flaws are each caught within eight steps, at a size where the sound protocol holds. What they showed:

- The join's comparison with the latest session is needed: without it, a join delayed from before a reboot has the real host refused as a clone.
- A fence need not wait for a panel named after it, but only because the update that names the panel also reports the fence.
- The filter must hold the new panel before the update is acknowledged, or a restarted agent asks the old one.
- Everything rests on an address reaching one machine. If anything else acknowledges for a seat, a fenced host keeps its lease.

## The restarted voter

Raft with whole logs, and disks that are wiped or go back to any earlier copy. The promises: no term is won twice, a new leader holds every commit, no index is committed twice, and no deposed leader could confirm a read.

| size | states |
| --- | --- |
| three voters, two terms, two entries, one rollback | 148,211 |
| one entry, three restarts or wipes | 229,777 |
| large: three terms, one rollback | 2,193,989 |
| large: two entries, three restarts or wipes | 1,821,849 |
| large: two rollbacks and an append that arrives at any time | 9,246,873 |
| large: five voters, one entry, one wipe | 4,518,159 |
| large: a deposed leader of five, four wipes, no further election | 4,219,847 |

All hold. Seven flaws are caught (`VoterFlaw`). One of them, answers that never lapse, needs five voters and so `-large`. Its trace replaces a commit with one wipe fewer than we had needed by hand.

## What failed

Our first large sizes ran past 14 GB without finishing. Three reductions helped, each by doing at once what can only enable more: a leader commits as soon as it may and forgets spent answers;
replicas and witnesses answer as soon as they may, while the answer still takes any time; the lease model's leader hears, waits and confirms without delay. We still had to choose smaller sizes.
Five seats with a witness's fault, and a size with every fault together, were stopped unfinished.

The first run "found" a term won twice, because the starting state had a leader for whom nobody had voted. The flaw in the join went uncaught at first, because the model held only one join in flight.
A flaw that is not caught is the best sign of a model that is too small, which is why the flaws are part of the test.

## Leases that count from the last grant

### The problem

A wait now starts at max(G, W), the last grant and the last vouch, and for a barrier at max(min(G, C), W), with C its commit. So safety rests on times that a leader and witnesses note, where it
used to rest on the order of a fence and a wait. An early trial took 31 million states, and left out drift, changes of panel, rejoins, floors,
scoping, epochs and relaying. We wrote the models beside the code, to have the missing rules before it was finished.

### One request, one leader, one bit

A failure always involves one lease that still runs and one leader that has stopped waiting for it. `Leases` lets the search pick those two. Every other request can only make a noted time later, which is safer,
and every other leader matters only for what it grants. A time is then one bit: before that request was armed, or after. A wait from before is taken to end at once, and one from after to outlast the lease.
So the number of requests and of leaders has no limit, and no message is ever used up, which covers duplicates, replays and relays. The argument for this reduction is on paper; nothing checks it.

What the bit hides has models of its own.

| model | what it asks | default size: states | largest size: states | flaws caught |
| --- | --- | --- | --- | --- |
| `Leases` | can a leader stop waiting for a lease that runs? | six sizes, 11,164 to 252,198 | 13,722,422 | 37 |
| `Clocks` | does the margin cover three drifting clocks, and an age in transit? | one clock twice as fast: 83,696 | half as fast again: 2,803,510 | 6 |
| `Waits` | does a faulty host hold a barrier for at most 5.5 s? | 1,329 | | 5 |
| `Health` | does a healthy host keep its lease through restarts and outages? | 646 | | 3 |
| `Floors` | with scoping, early floors and no last commit, is a confirmation ever taken back? | 16,504 and 109,642 | two changes, two joins: 20,061,189 | 9 |
| `Epochs` | does anything of the old epoch outlast a restore? | 4,361 | | 5 |

| large sizes of `Leases` | states |
| --- | --- |
| five seats, one replaced | 803,855 |
| a clone and a change of panel | 935,645 |
| three seats, two faults of witnesses | 1,540,080 |
| three seats, two sessions, failover | 1,692,619 |
| two seats, one replaced, a witness's fault, failover | 3,719,461 |
| a panel that grows from none to two, a reboot, a witness's fault | 5,898,145 |
| one seat, with a reboot, a clone, a witness's fault and failover | 13,722,422 |

All hold. Each flaw is caught at a size where the sound protocol holds. The default run, with the voters' model, takes 3 s on six cores, or 19 s with the race detector.

### Rules that the first design lacked

We found these while working out what the model's state had to hold. Each is now a flaw that the search catches.

| without the rule | the rule |
| --- | --- |
| Panel 1 vouches. The host acknowledges panel 2, so panel 1 is retired. It is fenced, panel 2 has never vouched, and it is lost at once. | W is no earlier than the host's acknowledgement of the newer panel, unless the older one has testified. |
| A witness vouches and is declared off. Its seat counts as a refusal. | An off seat counts as having vouched when it was declared off. |
| A deposed leader notes a grant, and its successor confirms the read. | One leader does both, in one term. |
| A witness relays, acknowledges the fence meanwhile, and vouches when the relay times out. | It looks for the fence when it vouches. |
| A host's join fences its old session. The witness sees a live host, and reports no vouch. | It reports every session that it vouched for and that has ended. |
| A restarted witness resumes from its filter's head, and has forgotten the fences up to it. | It vouches only once it has the whole roster again. |
| A fenced session's relayed request gets no answer, so the witness vouches just before it hears of the fence. The wait is 9 s. | Replicas answer with a refusal. |

The first two were sound in 0.2.3, where a wait began after both events. Counting from the last grant makes every way of forgetting a witness a way of forgetting its vouches.

### Sending a floor early, and confirming without the last commit

That a revocation has cleared stays true whoever leads, so a floor may be sent before it is logged, and a revocation confirmed from acknowledgements alone once every earlier one has cleared. A host must take such a floor only with
an update that reaches it, never lower its floor, and name the floor in its acknowledgement.

A grant is different, because a host can lose a floor: it acknowledges the early floor, reboots, joins, and is given the logged one. So a grant may be confirmed only when its floor is committed, at some version F, and every session
of a concerned host that joined before F has acknowledged that floor with its own token, or has been waited out from F's commit. The floor's commit can run beside its round, and the commit after it can go.
The model covers packets only. Another replica may still call such a change pending, and a deleted VM's address is free only once the floor is logged.

### What failed

- `Floors` first had two whole hosts, and took 7.5 million states for two changes and a join. The second host only ever delays things, and the leader is as hasty as it may be, so it became one that acknowledges at once: 109,642.
- Five seats with a change of panel, a barrier and failover ran out of memory at 19 GB. Two seats with those and a witness's fault did at 9 GB. Both are checked with less.
- Two flaws of `Clocks` went uncaught at first. With a lease of four steps, half the margin rounded up to the same number of steps as all of it.

## Not modelled

- In `Leases`: more than one host, the witnesses' own leases, and vouches that a host adds up across two sessions.
- In `Floors`: which hosts a real rule concerns. The model is told whose verdict a change alters. Also tenants that are loading, and hosts that gain or lose a tenant.
- In `Waits` and `Health`: drift, a change of leader during a wait, and the 30 s for a mass fault. Their tick is half a second.
- The upgrade from 0.2.3, relays of updates, and the sealing of datagrams.
- Raft's snapshots, pre-votes and changes of voters, which only the seeded storms cover.
- The code. Nothing checks that it and the models stay in step.
