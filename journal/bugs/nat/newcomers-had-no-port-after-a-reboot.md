# Tenants that came to a host just after its reboot had no port

**Found by** a model tester of the promises, with the manual's loop for patching a fleet. 0.4.0 has it.

**How it showed.** With 30 tenants on each of two hosts, 25 of the 60 could not reach the outside until the shared ports had rested. `status` was healthy.

**Cause.** After a reboot a newcomer can use only blocks of private ports that nobody had. The first few newcomers each took their whole due of those, and kept it. A host also dealt such blocks first before the reboot, so a few minutes of arrivals and departures left none.

**Fix.** Blocks are dealt one to each tenant in turn. While the shared ports rest, a tenant takes a block from one that has two more than it, and shares one if it would otherwise have none. The gate already checks each port's holder, so sharing gives no tenant another's answers. In ordinary times 32 unused blocks are dealt last. A range of shared ports that opens only after a boot was rejected: connections that are made at a boot last for weeks, so the next boot could not use it.

**Test.** `TestEveryNewcomerHasPortsAfterAReboot`.

**Cost.** A block that two tenants have had is of no use to either after a second reboot, until a review finds that one has left it. Tenants that share a block can use up each other's 8 ports towards one service, for those 3 minutes. A host with over 480 tenants deals its spare blocks, and one with over 512 has tenants with no private port: `ports-short-after-reboot`. A tester then showed both: with 8 flows from each VM to one service, half of 100 tenants had no port, and a reboot just after 440 tenants had come left 153 with none.
