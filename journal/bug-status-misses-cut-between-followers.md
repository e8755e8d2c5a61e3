# The leader's `status` misses a cut between two followers

Open, and no fix has been tried. A form of bug 64, found by a model tester of the clients. 0.3.0 has it too.

**How it shows.** The link between the two followers is down, and `status` at the leader passes. The leader is stopped, as in a rolling restart, and no write commits.

**Cause.** A roll call tries only the links of the controller that is asked, and an answer does not say whom its sender hears.

**Test.** `known-issues/clients/status-misses-cut-between-followers.py`, which is expected to fail.
