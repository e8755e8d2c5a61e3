# The leader's `status` misses a cut between two followers

A form of [bug 64](../../bug-numbers.md), found by a model tester of the clients. 0.3.0 has it too.

**How it showed.** The link between the two followers was down, and `status` at the leader passed. The leader was stopped, as in a rolling restart, and no write committed.

**Cause.** A roll call tries only the links of the controller that is asked.

**Fix.** `status` also has every other member make a roll call (`consensus/links.go`). It names a link only if it reaches both ends itself, so a controller that is down is named once.

**Test.** `TestStatusNamesACutBetweenFollowersAndBlamesNoHost`, with real controllers and a relay on each link.

**What failed.** Waiting for those roll calls before asking about histories. A silent member used up that time, and a sound one was blamed for lateness.

**Cost.** A new lane, and a field in the greeting, which 0.3.0 ignores. A `status` makes a connection for each ordered pair of controllers, and takes six round trips where it took three.
With a silent controller it takes 2 s. Controllers that are 250 ms apart answer within that. At 300 ms some do not, and `status` then fails and says so.

**Limits.** 0.3.0 cannot say whom it reaches, so a cut between two followers that both run it goes unseen.
