# `explain --at` ignored a block of a masqueraded caller

Found by a model tester of the clients, with real packets.

**How it showed.** A VM called its tenant's floating address while its host's network was blocked. `explain` said "denied", and `explain --at` said "allowed" of the same version.

**Cause.** A VM of the past had no host, so its call came from 0.0.0.0.

**Fix.** The history works back to the VM's host, and to that host's NAT address. Records of machines now say whose NAT address has changed. Where an earlier release's records leave that open, the answer says so, and is not in force.

**Test.** `TestExplainOfThePastSeesABlockOfAMasqueradedCaller`.

**Cost.** Such a question reads the VM's later entries up to its next move.
