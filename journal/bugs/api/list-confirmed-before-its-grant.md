# A list was confirmed before a grant that it kept

[Bug 13](../../bug-numbers.md). Found by a model tester that checked a record of requests and packets.

**How it showed.** `apply` dropped one rule and kept another that was still rolling out. It said enforced while the kept rule's packets were dropped.

**Cause.** Its net effect was a revocation, which waits for no earlier grant. Only four kinds of edit noted that they had asked for something already there, and none that replaces a list.

**Fix.** One test for every edit that names anything to be allowed: if the change has no grant of its own, and the groups, VMs or policy that it touches changed at or after the tenant's oldest unconfirmed version, it waits for all before it.
So does one behind a lifted quarantine of the tenant, or a restore. Hosts still get the revocation at once.

**Tests.** `TestARevocationWaitsForTheGrantsThatItRestatesAndNoOthers`, `TestAFileWaitsForARuleThatItKeeps`. The simulation now sends such lists, and the checker takes their confirmation for that of the grants in them.

**Cost.** Such a list can pass two barriers. A plain removal waits as before. The rule holds once the controllers' upgrade is finished. Tenants' records gain a field.
