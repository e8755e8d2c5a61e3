# A TTL deleted a VM whose owner could not extend it

Found by tests of release 0.6.0, on the real programs, in three forms: after an outage of the controllers, after a stopped clock, and after a suspension that an operator's quarantine outlasted.

**How it showed.** The VM and its disk were deleted the moment that the cluster served again, or that the quarantine was lifted.

**Cause.** `EndVM` asked whether the tenant was suspended now, and knew nothing of outages or of the clock.

**Fix.** The state has `Settings.ServedSince` and `Tenant.ResumedAt`. A TTL that ends by 30 s after the later of them only stops its VM, unless the VM was created since. [The decision](../../decisions/outages-in-the-log.md) says how the log knows of an outage.

**Tests.** `TestTTLsKeepTheirPromises`, `TestATTLThatItsOwnerCouldNotExtendOnlyStopsItsVM`, and the mutant `outage-deletes-vm`.

**Cost.** Such VMs stay, stopped, until their owners delete them. An idle leader logs one command a second in the last 35 s of a TTL.
