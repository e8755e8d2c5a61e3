# A name got NXDOMAIN during an atomic replacement

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** One change deleted `db` and created the next, and a guest was sometimes told that it did not exist.

**Cause.** The filter took an update before the book did. And an answer from a version that the host lacked led to no address, which counted as absence.

**Fix.** The two take an update under one lock. Answers carry their version, and a query waits for the host to reach it. Only a controller's word, or [a whole change](deleted-name-failed-in-outage.md), makes a name absent.

**Tests.** `TestANameThatChangesHandsIsNeverAbsent`.

**Cost.** Queries wait while the filter takes an update.
