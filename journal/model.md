# The models

## The problem

The early model left out panel changes, clones and reboots, and the design has changed since: seats belong to addresses, a fence needs only enough seats to break a majority, and a witness vouches for sessions newer than its head.
The faults that matter here take six to thirteen particular steps, which random simulation rarely draws (see [restarted-voter.md](restarted-voter.md)).

The models are Go, in `internal/lab/model`, so that `go test` runs them with no other tool. The search is breadth first and compares whole states, so a pass is exhaustive and a failure is a shortest trace.

    go test ./internal/lab/model                         # seconds
    go test ./internal/lab/model -v -large -timeout 1h   # about three minutes and 6 GB

## Leases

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

All hold. Sixteen flaws are each caught within eight steps, at a size where the sound protocol holds. They are listed as `LeaseFlaw`. What they showed:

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

## Not modelled

- Clocks. The end of a wait simply ends every lease armed before it began, and a restart ends the answers that its silence outlasts. The margins are arithmetic: 1.01/0.99 < 1.021.
- Summonses, which only bring on a renewal or a move that the model allows at any time.
- Progress, tenants with their windows and loads, packets, restores, and the witnesses' own leases.
- Snapshots, pre-votes and changes of voters, which only the seeded storms cover.
- The code. The models were written from it by reading, and nothing checks that they stay in step.
