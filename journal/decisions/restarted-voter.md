# The restarted voter

## The problem

Raft assumes that a disk never forgets. Operators replace disks and restore machine images. In early trials, three consensus libraries all lost acknowledged writes with one old disk, the leader down and
the third voter lagging. Blocking the restarted voter's votes was not enough: it gave a paused and deposed leader a quorum. A voter cannot tell that its disk is old, so every start is treated as if it were.

The rule: a voter starts *unsure*, and silent for a second. A quorum is a majority counting only sure voters, or else every voter. A voter is sure once it sees committed a marker that it proposed after starting.

## Making the library count differently

etcd's Raft counts plain majorities, in four places: elections, commits, reads and the check that a leader still has a quorum. We weighed four ways on paper, and built the last.

| way | trouble |
| --- | --- |
| Hold back an unsure voter's answers | The leader needs them for flow control, so the voter could never catch up. |
| Let the library commit, and clamp what leaves it | Its own commit index then runs ahead of the truth, and it panics when a later leader overrules it. |
| Reshape its configuration as voters become sure, padded with voters that never answer | Exact, but every step between two shapes must be safe too, and an unsure voter could not campaign. |
| **One proxy voter** | The library believes that the voters are this replica and a proxy, and all others learners. The proxy agrees when our rule does. |

With the proxy the rule is one function, `agreed`, used for all four. The library still replicates, matches logs, and checks terms. We pay by writing the handover ourselves, since it refuses to hand over to a learner,
and by dropping its log lines, which would speak of the proxy. A commit also always waits for the leader's own disk.

Two more things break with an old disk. The leader remembers how far the voter had got, so each message carries a random number for its sender's run, and a new one resets that memory.
And a heartbeat names a commit index that the voter no longer holds, or holds other entries at, so the voter caps it at what it has matched in this term and run.

## Two holes in the rule as first written

Both were found by reasoning about what the model must cover, and both are now flaws that the model catches.

**A term could be won twice.** Raft repeats a vote for the same candidate. A leader that comes back with an old disk campaigns for its own term again, and sure voters oblige. The model gets there in five steps.
Its earlier entries may still be in flight, and would share term and index with new ones. A voter now never repeats a vote. That costs nothing, since the library never asks twice.

**Old answers could add up to "every voter".** Only votes lapsed. With five voters, a deposed leader can collect an acknowledgement from each voter as that one's disk goes back, each being repaired before
too many are damaged. `TestOldAnswersDoNotAddUpToEveryVoter` committed over an acknowledged command on the real code, which 6,000 random storms had not; the model needs three wiped disks and 13 steps.
A leader's messages now carry its clock, answers echo it, and an unsure voter's answer counts for 500 ms from the *asking*. The silence is twice that, so no quorum holds unsure answers from both sides of a restart.

## The member list

A voter whose disk goes back to when it was the only voter would be its own quorum, so the list lives beside the credentials and is written before it is used. Each change in the log holds the whole list and a version.
So replaying an old log changes nothing, and a replica that is behind, or removed, can simply be told. Nobody votes for a candidate with an older list.
A new voter joins as a non-voter and is promoted only once it is sure. A change that would leave no reachable quorum is declined.

## The cost

- A start takes a second of silence, unless the replica is the only voter.
- Once fewer than a majority are sure, service needs every voter. Restart one at a time, and wait until it is sure.
- For a voter that is gone for good, the operator names it to the others. "Every voter" then leaves it out, and the leader removes it. If one of the rest also has an old disk, changes can be lost; that is why it is explicit.
  It is refused unless a majority remains. The way back from there is a restore, with a new epoch.
- A vote must be synced and back within 500 ms, so disks slower than that elect nobody.

## Evidence

`go test ./internal/consensus/core` plays the early trials' cases as scripts, and 48 seeded storms of crashes, pauses, hung disks, one-way cuts, late and doubled packets, wipes, rollbacks, handovers and changes of members.
Once, on the final rule, `-run RandomFaults -seed 10000 -seeds 6000` committed 1.9 million commands, answered 3.6 million reads and repaired 38,296 disks, with no violation and no stall.
With the rule switched off (`-tags mutants -run Mutant`), all three scripts lose a committed command, but only 5 of the 48 storms fail. Random faults are a weak test of this rule; the scripts and [the model](model.md) carry the weight.

## Fine points

[The manual](../../docs/design/log.md#a-restarted-voter) has the rule of release 0.4.0. In that release, answers that took over 500 ms to gather do count, once each voter has said that its own answer still stands.
