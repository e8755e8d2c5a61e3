# A change is late when the only follower dies

Found by the simulation, in seed 283009724 at 04ecc47.

**How it showed.** With one voter and one replica that has no vote, the latter was wiped. A change of two barriers waited 330 ms, and no message was lost.

**Cause.** The leader takes a follower's racks once it is well behind the best follower. With only one there is nothing to compare, so it allowed 400 ms.
Meanwhile each barrier waited 100 to 200 ms for the leader to step in.

**Fix.** The leader also takes an only follower's racks once three beats in a row have brought no answer, which is about as soon as with two followers.
It counts beats and not time, so neither a far follower nor a stall of its own looks like silence. The racks go back with the next answer.

**Test.** `TestNoChangeWaitsForTheOnlyFollowerWhenThatDies`.

**Cost.** While an only follower stalls for over 75 ms, the leader sends to every host. If several followers are all silent, it still waits 2 s, since the fault is then likelier its own.
