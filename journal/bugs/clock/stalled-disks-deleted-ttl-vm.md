# A TTL deleted its VM while no write could commit

Found by a test of the fix for outages, on the real programs, that delayed both followers' syncs for 25 s.

**How it showed.** Every controller's `/readyz` failed and no write was answered for 22 s. A VM whose TTL ended meanwhile was deleted as the disks returned. It survived only if an extension had reached the leader, though that was answered with `unavailable`.

**Cause.** An outage was known by a gap between stamps. The followers still answered heartbeats, so the leader stayed, and went on stamping commands.

**Fix.** The leader logs one `Expire` at a time, and always has one under way within a second while a timer is near. If that takes over a lease to be applied, the next has `AfterStall`, which ends an outage as a gap does. If the leader changes at the very end of a stall and leaves no gap, the next one does not know of it.

**Tests.** `TestATTLThatEndsWhileNothingCommitsOnlyStopsItsVM`.

**Cost.** The command has a new field. An applier that is over 5 s behind also counts as an outage.
