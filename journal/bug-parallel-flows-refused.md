# New flows were refused when two CPUs reused ports

A regression from [masquerading in the gate](bug-next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** About one query in 4,000 from four processes was refused as `flow_limit`.

**Cause.** Two CPUs chose the same longest idle port, and the loser gave up.

**Fix.** The loser goes on to the next group.

**Test.** `TestCPUsReusePortsTogether`.

**Cost.** None.
