# A cold host never asks for new keys

Found by the simulation, in seed 62028275 of de6fecfa4. It came with 601f15921, and was in no release.

**How it showed.** A restore's hold never ended, since one host did not join again. That host was healthy, and went on asking under the keys of the old epoch.

**Cause.** A replica that cannot open a datagram says so, and the host then asks for new keys. But a cold pull goes to every replica, and one that is far behind may not know the host yet. So the host ignored that word if any cold pull was waiting for another replica.
This host was cold, with several pulls open. None was answered, so each went round the replicas, and they were never all at the one that spoke.

**What changed.** The host believes a replica for which any of its cold pulls is waiting. With that change alone, the host joins and the seed passes on its own commit.

**Test.** `TestAColdHostDoubtsItsKeysThoughItsPullsAreAtDifferentReplicas`.
