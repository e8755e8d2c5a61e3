# The shield kept far controllers apart for good

**Found by** a test of [the shield after a boot](old-backup-forgot-address.md) on the real programs. Three machines of 0.6.0 were each a controller and a host, 20 routers apart. They were upgraded, lost power, and never had a quorum again. On 0.6.0 they came back.

**Cause.** An upgraded host shields all its addresses until it has rejoined, and so those of a controller on the same machine. The controllers' calls came with a TTL of 44 and were dropped, so no host could rejoin.

**Fix.** Controllers call each other, and hosts call controllers and witnesses, with a TTL of 255 (`reachable.FromAfar`). No VM can send that, so the shield is as tight as before.

A host that learns its routes by OSPF on a broadcast link is shut out in the same way, since its router sends with a TTL of 1. The shield cannot tell that from a VM's packet, so the link must be a management network. `upgrade-check` now fails on a host with routes from BGP or OSPF until `--management` names their routers.

**Tests.** `TestReplicasMeetThroughTheirShields`, `TestAHostsCallsPassAShieldFromAnyDistance` and `TestTheUpgradeCheckNamesRoutingPeersOutsideTheManagementNetworks`.

**Cost.** One more system call for each connection. The check also names BGP peers that the host itself calls, which would get in.
