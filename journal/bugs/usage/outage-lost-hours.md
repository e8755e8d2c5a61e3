# An outage of the controllers lost its hours

**Found by** a review of what the manual admitted, and shown on the real programs: a VM ran for 59 s, through 40 s with no quorum, and 20 s were billed. A leader with a short disk lost 85 s.

**Cause.** A meter forgets what it watched after a blink of 15 s, or after three minutes. The leader wrote that time down as a gap, and asked hosts only about watched times.

**Fix.** The next sheet fills the time, whatever made it (`usage/unwatched.go`). Each asset gets the lesser of what it held at the two ends, a VM that may have run gets unknown hours, and every host is asked for all that it saw. [The decision](../../decisions/unwatched-time.md) has the options.
A drained host that was called before that sheet would have forgotten runs over an hour old, so such a call now asks it to keep them.

**Tests.** `TestAnOutageIsBilledOnceFromTheHostsRecords` has no quorum, all controllers stopped and a leader that cannot write, each for 40 s to over an hour. `TestWhatChangesUnwatchedIsBilledAsItsHostSawIt` and `TestALongTimeThatOnlyWallClocksToldIsBilledOnlyAsHostsSawIt` have the rest. `TestNothingIsCountedTwiceOrLostUnnamed` now allows no gap.

**Cost.** The first sheet after an outage reads the last one, and holds a row for each asset in memory. No format changes. A floating address or a snapshot that came or went unwatched is not billed for that time, which the report then names as `untold`.
