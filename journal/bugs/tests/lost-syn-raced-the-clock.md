# The test of a lost SYN raced the clock

**Found by** CI, which refused a commit for it.

**How it showed.** `TestARollCallTellsALostSYNFromACut` took 9 s beside the rest of the build, and found the replica behind its lossy listener unreachable.

**Cause.** The test needed a timer, a relay and a second dial to run within the one real second that a dial has, and then a handshake within two. Beside it, random histories under the race detector filled every core. The log does not say which of the two limits passed.

**Fix.** The schedule of attempts is now tested on a virtual clock, with one and three lost SYNs, a slow path and a cut. Real sockets still show that a roll call across a cut ends, which no delay can falsify.

**Test.** `TestADialTellsALostSYNFromACut` fails if no further attempt is made.
