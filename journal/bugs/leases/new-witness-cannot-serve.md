# A host was fenced although a new witness could reach it

Found by the simulation, in seed 282017317 at 67a17ea.

**How it showed.** Every host was cut off from the controllers but one, which came up during the cut and was given a seat. A healthy host was fenced, and lost its lease.

**Cause.** The update that named the new witness was too large for a datagram. That witness relayed the word to pull it, so the leader heard the host, and saw it hold a barrier.
But the host fetched through a relay only once a witness that it knew had got a request answered. None could, so it fetched direct, into the cut.

**Fix.** A host fetches through whichever host relayed the latest word to pull, until an update comes direct.
That update must be no older than the word. At first any would do, and a copy that the network had kept since before the cut sent the fetch into the cut again.

**Test.** `TestAHostFetchesThroughAWitnessThatItHasNotHeardOf`.

**Cost.** A fetch may take one more hop than it needs. The protocol is the same.
