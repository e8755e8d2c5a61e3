# A result counts once most voters have repeated it

This supersedes the second check of [replica-checks.md](replica-checks.md), in which the results that were given first counted.

## The problem

Five open bugs and leads had one cause: a controller acted on its own results, and compared them afterwards.

- A leader whose memory had failed logged its own hash. Its client got a wrong answer, and every sound controller halted.
- A controller wrote false history, and a kill before its halt kept that for good.
- It served hosts and names for a commit before it halted.
- A snapshot could be saved, sent and loaded with results that nobody had compared.
- Refusals were not hashed, so a false one showed only at the next accepted command.

Each earlier fix had guarded one way out: an answer waited for the newest check, a deletion waited for its own, a halt retracted the history. The first of those also cost every change two crossings of the network.

## What was chosen

**Nothing is published until it is agreed.** The applier runs ahead, and holds each run's edition, results and samples. Voters send each other their running hash after each batch, on the connection for heartbeats, with no write.
A replica releases a run once most voters, a leader among them, have the same hash. Reads complete after that release, and a snapshot is kept only after it. So clients, hosts, names, history, usage and backups need no guard of their own.

The leader logs only an agreed hash, so a logged check is never false, and a replay is held to it. A write's answer waits until its own check is logged, which happens during the hosts' round.

| rule | why |
| --- | --- |
| The majority must include a leader that has applied an entry of its own term. | Voters that all restart with one bug agree with each other. They must first have met the log's last check. |
| A replica halts if most voters differ from it, alike or not. | It can then never be in a majority. Voters report at the ends of their own batches, so their hashes often cannot be compared with each other. |
| Voters that have all loaded their state since the leader did cannot outvote it. They halt, and it follows. | A bug of loading reaches the majority by a rolling restart. The price is an outage if the memory that fails is that of the leader which has run longest. |
| With no majority either way, nobody halts and nothing is shown. | A restart mends failed memory, or a third voter decides. The leader logs no command while 1,024 batches wait, since each holds a copy of the state. |
| A lone voter's result counts once its check is logged. | Nobody can repeat it, and a kill before that would let a replay give a shown result another meaning. It costs one more sync for each step of a change. |

## Options

| option | outcome |
| --- | --- |
| Send revocations at once, and hold only grants and answers. | Unsound. A follower that wrongly refuses a revocation sends its hosts an empty update to that version. They acknowledge it, to any replica, and a sound leader confirms the revocation. Acknowledgements would have to carry the hash. |
| Followers report to the leader alone, which announces the agreement. | It adds two crossings to every commit. On paper. |
| A follower accepts the entry that holds a check only once it has matched it. | No new message, but every commit would wait for a follower's applier, also for one that is replaying. On paper. |
| Let two voters of five suffice for hosts. | It saves one crossing with five voters. But two restarted voters could then mislead hosts, and there would be two kinds of agreement. On paper. |
| Compare the history with the replay at each start, and rewrite it. | Needless once no false record is written. |
| Hold reads for the logged check too. | Two more crossings than before for a read among writes. It would help only if a whole majority crashed within one commit and a bug of loading then altered just those commands. Writes are held for it, since their wait is hidden. |
| Take "enforced" from the logged floor before its results are agreed. | It would save two crossings through the leader, and one with five voters. It needs a second reckoning of what is enforced, beside the state's, so it was [built later](fewer-trips.md). |

## Crossings

Single requests on 120 hosts with a round trip of 80 ms: the fastest of three, over 40 ms. Each cell has 0.5.0 and then this design, from one run each on a busy machine. Work and timers add up to about one.

| request of a wide tenant | 3 voters, follower | 3 voters, leader | 5 voters, follower | 5 voters, leader |
| --- | --- | --- | --- | --- |
| Revocation | 16.4, 14.3 | 14.5, 14.5 | 16.6, 16.6 | 14.5, 15.5 |
| Grant | 16.4, 14.4 | 14.4, 14.5 | 16.6, 16.6 | 14.6, 15.6 |
| Swap | 24.6, 22.7 | 22.5, 22.7 | 25.0, 25.9 | 23.0, 24.8 |
| Create | 16.6, 16.7 | 14.5, 16.4 | 20.8, 20.5 | 15.1, 19.7 |
| Read | 4.1, 4.1 | 4.2, 4.2 | 6.1, 6.1 | 4.3, 4.5 |
| Read among writes | 6.2, 4.1 | 6.1, 4.2 | 8.1, 6.1 | 6.2, 4.1 |

With three voters the hosts' round loses nothing. The leader's hash reaches a follower together with word of the commit. The leader knows one crossing later than they do, but its hosts' answers need no crossing to reach it.
With five voters each commit gains one crossing, in place of the last check's two. `TestTheCrossingsThatAgreementTakes` pins those counts. A write that concerns no host waits two crossings longer than it did, by counting.

The cost in CPU, and the time under load, were not measured. Each batch adds four small messages with three voters, and twenty with five, besides one from each voter to each member without a vote.

## What went wrong

The first test of the whole kind demanded progress from three voters when one had halted and another was killed. That is two faults: a restarted voter counts only once a majority has brought it up to date.

The new messages shifted every seed of the simulation, and three scripts failed. Each was an older flaw that its first seeds had missed.

| script | seeds that failed before this change | cause |
| --- | --- | --- |
| Many slow hosts | 5 of 24 | The leader counted its 30 s on a clock that may be 1% slow. |
| A feed on a slow link | 4 of 100 | A host that acknowledged each large update counted as keeping up, while those updates crowded out its grants. |
| Live moves | not counted | Simulated hosts never answered a restore's census, so the operator could accept no disk. |

## Memory is assumed to be sound

No check can close `altered-memory`. A bit can flip after the last comparison, even in the buffer that is being sent, and a record can be altered and read with no command meeting it. To compare every read among voters would only move that moment.
So software can shorten the exposure, and only the hardware can end it. [The guarantees](../../docs/guarantees.md#assumptions) state that once. The comparisons of records stay, and `TestALoneControllerFindsAChangeOnlyAfterARecordsFirstSample` holds them to the bound that the architecture gives.

## Tests

`consensus/core/checks_test.go` alters each kind of voter and kills each at every step, with one, two, three and five voters, and amid random faults and changes of members.
The simulation has a controller misread a command, and compares whatever any controller shows with the log's true results. Three mutants, `result-*`, must be caught.
`TestAControllerWhoseResultsDifferTellsNobodyAndStopsNoOther` alters the memory of real controllers.
