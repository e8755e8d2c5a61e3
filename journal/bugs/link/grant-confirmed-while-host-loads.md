# A grant was confirmed while a slow host denied its tenant

[Bug 15](../../bug-numbers.md). It was a known gap, and a model tester that checked a record of requests and packets showed it.

**How it showed.** A host behind 200 kbit/s got its first VM of a tenant with 19,000 rules. The VM booted, a rule for it was confirmed, and its packets were dropped for 10 s more.

**Cause.** A grant waits only 5 s for a host that loads its tenant, and the host started the VM before the load ended. A restarted agent also acknowledged versions as if it were loading nothing.

**Fix.** An agent starts no VM until its filter has the tenant, so no running VM is denied what was confirmed. The VM is `starting` meanwhile, as before.
Only a restore's hold leaves running VMs without their tenant, and a restore waits for those loads to the end.
The memo has the number of tenants that the filter should hold, and a restarted agent that finds fewer says that it is loading.

**Tests.** `TestNoVMIsDeniedAConfirmedGrantWhileItsHostLoads`, `TestAVMStartsOnlyOnceItsTenantIsLoaded`, `TestARestartedAgentDoesNotCallALoadDone`, `TestARestoreWaitsForAHostThatLoadsSlowlyAfterTheHold`.
The simulation no longer excuses a drop at a VM that has started.

**Cost.** A host's first VM of a tenant boots, and fetches its image, after the load and not beside it. After a restore, a leased host that cannot pull holds its tenants' grants until it can. An agent of 0.3.0 still starts the VM early.

**Considered, and not built.** To wait for the load breaks Bounded wait. To fence the host takes its other tenants down.
