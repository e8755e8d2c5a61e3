# With 64 zones, a zone's only host could not get a new one

Found by a model tester that held the manual against the real programs.

**How it showed.** `host update --zone` was refused as over the limit, though 64 zones would remain. Controllers could meanwhile be put in a 65th.

**Cause.** The check did not allow for the zone that the host empties. The limit bounds the work of a placement, so it rightly counts only hosts' zones, but the manual said machines.

**Fix.** The check allows for it from this revision on, and the manual speaks of hosts.

**Test.** `TestTheLimitOfZonesCountsThoseThatHostsWouldBeIn`.
