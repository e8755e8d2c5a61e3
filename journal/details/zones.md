# Zones and spread groups: details

These points are too fine for [the manual's page](../../docs/tenants/zones.md).

A zone exists while a machine names it. Hosts can be in 64 zones, and only those can be chosen for a VM. A zone's name is stored in lower case. Racks of one name in two zones are two racks.
`status`, the lists and the console show zones, and the metrics `palisade_zone_…` count each one's hosts, leases, VMs, voters and witnesses.

The witnesses spread themselves, and move when a zone is added or comes back.

A new zone for a host is refused if it would break a VM's constraint, also when it is given by enrolling the host again.
