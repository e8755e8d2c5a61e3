# A tenant's name hid another tenant's address

Found by a model tester that held the manual against the real programs.

**How it showed.** An operator had called a tenant `10.64.0.2`. `tenant quarantine 10.64.0.2` then cut that tenant off, and not the one whose VM had the address.

**Cause.** The name came first, and the address was not looked up.

**Fix.** If the two are different tenants, the command refuses, and gives both ids. To refuse such names would not have helped with the tenants that have one already.

**The first fix** ignored every error of the lookup, so during a restore it still chose the namesake. A model tester saw that by reading. The command now goes on only if nobody has the address, or if the token is a tenant's, which may not ask and can mean only its own tenant.

**Tests.** `TestQuarantineOfATenantByAnAddress`, which had required that the name wins, and `TestANameThatMayBeAnothersAddressIsNotQuarantined`.
