# A saved state lacked hosts' maintenances and former keys

Found by model testers of 0.4.0, who restarted controllers after a maintenance.

**How it showed.** The state was saved during a maintenance, and a VM there was then started. A rolling restart put it back on its old host, and deleted its only disk. The same replay undid a confirmed removal from a group, whose packets then passed, and booted another tenant's VMs on blank disks. Revoked witnesses whose names had been enrolled again stayed lit.

**Cause.** `Host.Maintenance` and `Host.FormerKeys` both had the CBOR key 190. The library silently leaves out both of such a pair. Tests compared saved bytes, so both sides lacked them, and nothing compared replicas or hosts' tables.

**Fix.** Each has its own key. Replicas [check their state](../../decisions/replica-checks.md), and [old folders are amended](../upgrades/upgrade-replayed-without-maintenance.md).

**What failed on the way.** A list of stored types kept by hand would lack the next one, so the test takes the linker's: 277 types in CBOR and 196 in JSON. No other had a repeated key.
A suspicion that logs of 0.3.1 could part over `VM.Heard` was ruled out by reading: 0.3.0's reports had no such field, and 0.3.1 raised the revision before it served hosts. Only test histories mix the two.

**Tests.** `TestEveryEncodedTypeKeepsEveryField`, `TestPackedMessagesKeepEveryField`, `TestAMaintenanceOutlastsASave` and `TestASaveAndLoadAfterAnyCommandChangesNothing`.

**Cost.** The state's format is 6.
