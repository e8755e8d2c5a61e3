# A tenant's name hid another tenant's address

Found by a model tester that held the manual against the real programs.

**How it showed.** An operator had called a tenant `10.64.0.2`. `tenant quarantine 10.64.0.2` then cut that tenant off, and not the one whose VM had the address.

**Cause.** The name came first, and the address was not looked up.

**Fix.** If the two are different tenants, the command refuses, and gives both ids. To refuse such names would not have helped with the tenants that have one already.

**Test.** `TestQuarantineOfATenantByAnAddress`, which had required that the name wins.
