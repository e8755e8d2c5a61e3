# A whole tenant's quarantine left its VMs in their groups' names

Found by the audit before release 0.4.0, and then written into the manual as a limit.

**How it showed.** A VM in quarantine was left out of its groups, unless the quarantine was the whole tenant's.

**Cause.** That quarantine withholds the rules, and alters no binding. Hosts could not see it.

**Fix.** One op tells hosts of its start and its end, and a controller's answer says whether it holds. To rebind each VM would have made an emergency command as large as the tenant.

**Tests.** `TestATenantsQuarantineEmptiesItsGroupsNames`, and the audit's model.

**Cost.** 13 bytes for each host, and the quarantine waits for all of the tenant's hosts.
