# A neighbour's new connections end old ones during the upgrade

Still open, and new with the move of masquerading into the filter's programs. Found by a model tester of that change.

**How it showed.** One tenant had 3,000 idle connections. Another connected to the same server while the agent was upgraded, and up to seven of them died. No data crossed.

**Cause.** By reading, a SYN can be given the port of an old flow that is not yet adopted.

**Fix.** None yet.

**Test.** `known-issues/packets/upgrade-lets-neighbour-end-connections.py`, which is expected to fail.
