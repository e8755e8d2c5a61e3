# A follower declared another follower's host off

What was left of [bug 68](../../bug-numbers.md). Found by a model tester of the answers.

**How it showed.** Only the link between two followers was cut. One listed the other's healthy hosts as `quiet`, blamed them in `status`, and accepted `declare-off` for one just after the leader had refused.

**Cause.** A replica tells the others of its hosts directly, and contact with any one counted as contact with all.

**Fix.** A follower that cannot reach every controller answers `declare-off` with 503, which sends clients on to the leader.
For the list and `status`, each follower says five times a second which others it hears. The leader passes on what one has shared and another has missed,
back to the start of the cut, so that no host is `quiet` even for a moment. It passes on only what a follower heard from hosts itself, or a dead host's last word could go round for ever.

**Tests.** `TestWhileAControllerIsOutOfReachOnlyTheLeaderDeclaresAHostOff`, and `TestFollowersThatAreCutFromEachOtherBlameOnlyADeadHost` in the simulation.

**Cost.** While a controller is down, only the leader takes `declare-off`, and each follower that is asked first costs up to a second.
A follower sends a few bytes to the others even when it is idle. During such a cut the leader sends those acknowledgements to every follower. Replicas of 0.3.0 ignore the new field, and take no part.

**Not taken.** A follower could say that it does not know. It would then name no dead host either, whenever any controller is down.

**The 503 alone was not enough.** Model testers of the core and of the clients got a follower to accept `declare-off` across a one-way cut, and just as a cut healed.
The roll call shows whom a follower can dial now, while news of hosts comes on connections that the others dial.
With the leader passing that news on, the follower answers 409 for each of 12 healthy hosts in both cases. With that undone, the one-way cut gives 200 again.
A replica of 0.3.0 takes no part, so by reading the gap lasts until every controller is upgraded.

## A replica that had been cut from the leader

Found by a model's review. Of five controllers, one heard only another follower for 8 s. As the cut healed, it declared 3 of 10 healthy hosts off.

**Cause.** A message from any replica counted as contact, but only the leader passes on the news of all hosts. A replica that was elected in that state had the same stale view, and skipped the roll call.

**Fix.** `declare-off` waits until the replica has heard one term's leader, or been it, for the whole 3 s of silence.

**Test.** `TestAHostIsDeclaredOffOnlyAfterAWholeSilenceUnderOneLeader`.

**Cost.** For 3.4 s after an election, `declare-off` is held or gets 503, which clients retry. Lists of hosts do not wait, so by reading, for a second or so after such a cut they can show a healthy host as quiet.
