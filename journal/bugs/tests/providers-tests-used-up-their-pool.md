# The provider's tests used up their floating pool

**Found by** CI, which refused a commit for it.

**How it showed.** `TestAnAddressThatIsTakenAgainAfterTheCheckStays` added a pool of one address, and was then told that none was free. In another run, `TestAPoolsSpellingCostsNoAddress` found the shared pool empty, with 10 of its addresses resting.

**Cause.** The tests had come to take more than the shared pool's 32 addresses, and a released one rests for an hour. A take that names no pool then draws from the next, which was some test's own. Filling the pool and making one such take gave CI's message. The product did what it should.

**Fix.** The shared pool has 65,536 addresses, and counters name the tenants and the pools of one. The same review of what the tests share, and of what they expect of the clock, mended these:

- No VM was ever deleted, on hosts of 64 CPUs. Each test now deletes its own, and the hosts offer 1,000.
- A probe that got no answer in half a second counted as dropped. Only a filter's report does so now. An allowed flow's first packet must still be answered. The test of a widened range still needs every packet answered. Giving it three widenings was tried and undone, since that reruns a test until it passes.
- A proxy that held a write could pass on a late attempt, and another let a retry overtake it.
- The test of a snapshot's late writes could take a retry of its first write for its second, and so not send the second at all.

**Rejected.** A cluster for each test. It takes 3 s and 200 MB, and 32 at once would load the disk that other tests' clusters need.

**What is left.** The tests of an answer that follows Ctrl-C need it to come within the provider's own 5 s.
