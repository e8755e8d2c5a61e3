# No VM recovered by itself while the leader changed every 20 s

Admitted by the manual of release 0.6.0, and shown by a test on the real programs.

**How it showed.** A VM was still on its dead host two minutes after its recovery was due.

**Cause.** Each leader waited for 30 s of its own term, so that hosts could rejoin after an outage.

**Fix.** The wait now counts from the end of [an outage that the log shows](../../decisions/outages-in-the-log.md), and a failover is none. `leaderWatch` and `RunSchedules.Watched` are gone.

**Tests.** `TestNoVMRecoversUntilHostsHaveHadTimeToRejoinAfterAnOutage`, and the other tests of `recovery_auto_test.go`, whose log has gaps of 4 s throughout.

**Cost.** An idle leader logs one command a second from 35 s before a recovery is due until it has begun, or the host is back.
