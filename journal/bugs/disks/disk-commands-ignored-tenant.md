# `disk list` and `disk delete` ignored `--tenant`

Found by a test of the command line, with real guests.

**How it showed.** `disk list --tenant acme --kept --host host-1` listed two tenants' only disks, and `disk delete --tenant acme` deleted the other's.

**Cause.** For an operator, these commands use the routes of the whole fleet, and the flag passed unread. So it did in `disk cut-power`, `disk accept`, `disk export --kept`, `vm moves` and `console`.

**Fix.** The list keeps the named tenant's disks, and the commands on a disk refuse one that is not that tenant's. `vm moves` and `console` refuse the flag.

**Cost.** One more list of the tenant's disks, if a tenant is named.

**Test.** `TestATenantSeesItsKeptDisksAndItsDeletionNamesThem`.
