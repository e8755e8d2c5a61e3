# A stalled log reader stops a leader, or darkens a host

[Bug 46](../../bug-numbers.md), but for the history's disk. Found by a model tester who tried faults from public reports.

**How it showed.** The reader of a daemon's standard error stopped, as a stuck journal does. A leader went on leading and confirmed nothing. An agent went dark in the next outage, and stayed so.

**Cause.** Lines were written by whoever logged them: the applier, or an agent under its core's lock. And a leader was timed by its disk and links, but not by its applier.

**Fix.** A daemon's log, with the libraries' lines and its last error, goes through a queue of 1 MiB. Past that, lines are lost, and the log says how many.
A task that the applier has been at for a second now counts in a replica's commit time, so it hands over, and is no one's successor.

**Tests.** `TestADaemonNeverWaitsForItsLogsReader` and `TestALeaderThatCannotApplyHandsOver`.

**Cost.** A daemon that is killed, or panics, may lose its last lines. One that ends waits up to half a second for a stalled reader.
