# `status` named nobody for a tenant's deletion that waited

Found by a model tester of the answers.

**How it showed.** With a host paused, `tenant delete --with-vms` gave "version 26 of  has waited 1.6 s".

**Cause.** The name came from the state, which no longer has the tenant.

**Fix.** Such a rollout is named by the tenant's id, which `audit` accepts. It costs nothing.

**Test.** `TestStatusNamesADeletedTenantByItsID`.
