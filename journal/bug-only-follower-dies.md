# A change is late when the only follower dies

Found by the simulation, in seed 283009724 at 04ecc47. It is open, and no fix has been tried.

**How it showed.** With one voter and one replica that has no vote, the latter was wiped. A change of two barriers waited 330 ms, and no message was lost.

**Cause.** The leader takes a follower's racks once it is well behind the best follower. With only one there is nothing to compare, so it allows 400 ms.
Meanwhile each barrier waits 100 to 200 ms for the leader to step in.

**Test.** `TestKnownAChangeWaitsForTheOnlyFollowerWhenThatDies`, an expected failure.
