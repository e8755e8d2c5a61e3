# A follower declared another follower's host off

What was left of bug 68. Found by a model tester of the answers.

**How it showed.** Only the link between two followers was cut. One listed the other's healthy hosts as `quiet`, blamed them in `status`, and accepted `declare-off` for one just after the leader had refused.

**Cause.** A replica tells the others of its hosts directly, and contact with any one counted as contact with all.

**Fix.** A follower that cannot reach every controller answers `declare-off` with 503, which sends clients on to the leader.

**Test.** `TestWhileAControllerIsOutOfReachOnlyTheLeaderDeclaresAHostOff`.

**Cost.** While a controller is down, only the leader takes `declare-off`, and each follower that is asked first costs up to a second.

**Still open.** The list and `status` at that follower, which `known-issues/api/cut-followers-blame-hosts.py` shows. The leader would have to pass on what it hears. That has not been tried.
