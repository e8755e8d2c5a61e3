# An election came nine seconds after the last fault

Found by the simulation, in seed 270118696 at ee07058.

**How it showed.** The controllers' faults ended at 30.5 s, and there was no leader until 39.3 s. Revocations were late, and two healthy hosts lost their leases.

**Cause.** One voter had been wiped, so a quorum needed all three, and only one had the whole log. It had been cut off, and had campaigned in vain.
Each campaign, even a pre-vote that failed, put off the next by two to six times what a quorum takes to write.
Another voter's disk had been slow, and with no leader it wrote nothing, so it still reported 1.45 s.

**Fix.** Only a new term puts off the next campaign. A pre-vote that fails is repeated after the usual 300 to 500 ms.

**Test.** `TestAnElectionFollowsTheEndOfACutAtOnce`. Without the fix, 47 of 200 seeds take over 1.5 s. With it none does.

**Cost.** Slow voters with no leader send more pre-votes.
