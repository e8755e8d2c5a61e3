# The layout, and a cold review of it

Release 0.2.3 had thirty packages side by side. They now lie in `core`, `node`, `controller`, `host`, `cli` and `lab`
([the table](../../docs/design/architecture.md#the-code)). A model that had written none of the code reviewed the result at 3d21d42.
It read leases, the replica, the agent's core and most of rollout and admission closely, and the other product packages by their types, functions and
parts of their files. It looked at structure and names, not for faults of behaviour.

## What was asked for

| rule | finding | action |
| --- | --- | --- |
| Imports run one way, by a linter rule | Holds. | |
| No I/O or clock in the core | Holds. But the rule on I/O covered only `internal/core`, and none covered `replica`, though the simulation rests on it too. | Both rules now cover `replica`, `state` and `consensus/core`, and global randomness is refused. Two imports are excused by name: `net` to split an address, and `log` to silence Raft. |
| The state machine knows no driver or filter, and drivers no one filter | Holds, and is linted. | |
| No switches for mutants in product code | Holds: neither the word nor a build tag occurs there. | |
| Leases have one home | Mostly. `core/lease` decides when to ask, vouch, fence and write off, and `core/timing` has the times. | See below. |
| No dead code | `deadcode -test ./...` finds none. A count of identifiers found a method and a constant that nothing used. Five functions of product packages serve only the lab or tests. | The two are deleted. |
| Each piece of logic once | `duplicates` lists 137 pairs. The 40 largest are mostly imports, tables and tests. A search by name found three copies of syncing a folder, and two of `must`. | `node/fsync`. The five-line `must` stays, since sharing it needs a package. |
| The field's own words | No. See the next table. | Renamed. |

## Names

Metaphors hid ordinary things, and some words had two meanings, which misleads more.

| where | was | is |
| --- | --- | --- |
| consensus | `office`, `canvass`, `line`, `pulse`, `gentleWriter`, `steadyWriter` | `leaderState`, `requestVotes`, `sendQueue`, `keepaliveGap`, `throttledWriter`, `syncingWriter` |
| admission | `flow`, as in fair queueing, but elsewhere one of packets | `class` |
| kernel filter | `shelf`, `life`, `journey`; `rules.go`, which held no policy | `outerMap`, `instance`, `packetState`; `nftables.go` |
| policy | `warmer` | `prefetcher` |
| replica | `office`, `beat`, `echo`, `strangers`, `land`; `grants` and `history`, which mean other things elsewhere | `leaderState`, `heartbeat`, `heartbeatReply`, `unopened`, `leaveFlight`; `renewals`, `changeLog` |
| leases, agent, controller | `testimony`, `deaf`, `keeper`, `turns` | `witnessReport`, `witnessesMissed`, `reconciler`, `cpuSlots` |

*Witness*, *vouch*, *fence*, *floor* and *room* stay: each names something that the design has, and the manual defines it.
`replica/peers.go` had two jobs, and is now the messages and `followers.go`.

## What stays

- Package `lease`, `wire` and the older journal still call a lease's renewal a *grant*, as policy does an allowed fact.
- Since the review, `client` has come to import one leaf, `node/coalesce`, while other parts of `node` import `client`. The linter allows it by name.
- *Token* is both a credential and a filter's random number, and *window* is both a range of versions and admission's work in flight.
- A lease's state on the leader (`Granted`, `Asked`, `Vouched`, `LostAt`) lies in `rollout.View`, and package `lease` writes it. The rule that a renewal waits for its version is in the agent.
  The witnesses' quorum is written twice, in `Panel.Blocked` and `Leader.lastVouch`.
- A host's slot is an alias of `int32`, so the compiler cannot tell it from a feed's index.
- `controller/api` and `controller/state` have over 5,500 lines each. Their files have one job each, but neither package can be read in a sitting.

## Are the replaced parts smaller?

Each of the three was meant to be. Leases and admission are; flows and the link are not. These are lines of Go without tests and conformance suites, at 2efc5a8 and a504927.
In brackets, blank lines and comments are left out too.

| part | 0.2.3 | 0.3.0 | what is counted |
| --- | --- | --- | --- |
| Kernel filter | 4,063 (3,244) | 4,214 (3,450) | `filter/nftables` and the allow lists in `policy`; `filter/kernel` |
| Go filter | 824 (634) | 1,019 (787) | `filter/userspace`; that, `core/flow` and `packet/drop.go` |
| **Flows and filters** | **4,887** | **5,233**, +7% | without 436 lines for floating addresses and the upgrade |
| **Leases** | **1,499** (1,172) | **1,151** (869), −23% | `witness`, and the files on suspicion, summonses, joins, renewals, panels and timing; `core/lease`, `core/timing`, the panel, the timeline and both sides' renewals |
| Link | 5,303 (4,209) | 6,865 (5,430) | the rest of `wire`, `poller`, `replica`, `rollout`, the agent but for its VMs, and the controller's files that face hosts |
| Admission | 752 (563) | 603 (478) | `api/admission` |
| **Link and admission** | **6,055** | **7,468**, +23% | without 541 lines that bound memory and connections |
| All of `internal` but the lab | 36,135 | 45,656, +26% | with history, floating addresses, quarantine and limited tokens |

The border between leases and the link is a judgement, since `coordinator.go` did both jobs. Together they went from 6,802 lines to 8,016. At f65df39, before the work on five times Kestrel and on overload, that was 7,350.
Lines with a literal time in those packages went from about 50 to three, and `core/timing` derives its two dozen constants from the lease.

The link lost its pump, poller, pacing and balancing. It gained what TCP and TLS had given for nothing, sealing (130 lines) and chasing, and then relays with shared edits (409) and scoping (235), which are there for speed.
The kernel filter lost the allow lists, but has to bring its own assembler (530), storage, flow table and fragments.

What could go:

| what | lines | the price |
| --- | --- | --- |
| `kernel/upgrade.go`, `filter.Adopter`, `state/format1.go`, `state/oldtrail.go` | about 180 | No direct upgrade from 0.2.3 or earlier, so in a later release. |
| Pings for pulls (`agent/lane.go`), in favour of a deadline | about 100 | That was the first design, and restarts made a busy replica busier. |
| Shared edits | about 150 | A relay gets a wide tenant's edits once for each host. |
| Probes of a replica's reach (`replica/reach.go`) | about 40 | A replica that is cut off from hosts keeps its racks, and each change waits for another to step in. |

None is free, and all together would not bring the link under its old size.
