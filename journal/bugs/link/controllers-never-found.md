# Hosts never find a restored or replaced controller

[Bug 49](../../bug-numbers.md). Found by model testers of the operator's tools and of leases.

**How it showed.** With five controllers, hosts never asked the address that a backup was restored at. A host that lost `data/` knew only a controller that had since been replaced.

**Cause.** A vouch started the search again, after three addresses. The controllers that the cluster named were kept only in `data/`.

**Fix.** Only a replica's answer ends a search. The host keeps the cluster's controllers, and the last 32 that it had, in `controllers.json` beside `host.json`. It tries the present ones first.

**Tests.** `TestVouchesDoNotEndTheSearchForAReplica`, `TestEveryControllerIsRememberedThoughTheDataIsLost` and `TestASearchTriesThePresentControllersAndThenTheFormer`.

**Cost.** One more file. After an outage a host may come to its own controller last, where it came to it first.
