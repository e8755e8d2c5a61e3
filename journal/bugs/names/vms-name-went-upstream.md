# In an outage, a VM's dotted name went to the operator's resolver

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** With the controllers down, `payroll.corp.internal` gave the address of a wildcard in the operator's zone.

**Cause.** "Never asked" and "known to be no VM's" were both a result with no addresses.

**Fix.** A lookup has an explicit outcome, and only a name that is known to be no VM's is passed on.

**Tests.** `TestOnlyANameThatIsKnownToBeNoVMsGoesUpstream`.

**Cost.** In an outage, a name in the operator's part of `.internal` gives `SERVFAIL` on a host where the tenant has never used it.
