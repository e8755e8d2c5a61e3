# A VM reached a controller at its `--listen` address, and other hosts at their second ones

*The fix for hosts is superseded by [Closing networks, not addresses](../../decisions/closed-networks.md).*

[Bug 20](../../bug-numbers.md). Found by a model tester that tried public reports here.

**How it showed.** With a controller behind NAT, a VM in the default group opened all three of its ports at the bound address. It also reached another host at any address but its tunnel's.

**Cause.** Hosts were told only the advertised addresses.

**Fix, for controllers.** A controller's record also has the addresses that it binds: for a wildcard, all that its machine has when it starts. It writes them once every controller is upgraded. Agents of 0.3.0 bar them too.

**Fix, for hosts.** A kernel host reports up to eight further addresses with its requests. They go through the log into the directory, and each filter counts them with the tunnels' addresses. `explain` knows them, for the past too.

| question | answer |
| --- | --- |
| Addresses that mean nothing elsewhere | Not reported: loopback, link-local, those of `scope host`, and those of a bridge with only veth and tap ports, such as `docker0`. |
| A service's anycast or virtual address | Closed, since the host answers there. It was always closed to the VMs of a host that has it. `scope host` leaves it open to the rest. One that several hosts have is counted. |
| Pools and floating addresses | A reported address changes no draw, pool or VM's own traffic. |
| Flapping | A gain is reported at once, and losses at most once a minute. The replicas take about 440 changes a second, counted apart from joins. |
| A host's word | It starts no barrier and touches no session. It closes eight outside addresses at most, until the host is declared off or removed. |
| Mixed releases | Nothing is logged until the controllers are upgraded. Each address travels as an entry that the host's real one replaces, so an agent of 0.3.0 ignores it. Its successor takes them from the whole directory. |

**Tests.** `TestNoVMReachesAControllerWhereItListens`, `TestBoundAddresses`, `TestCluster/AHostsSecondAddress`, the filters' `OtherAddressesAreClosedWhileAnyHostHasThem`,
`TestAHostReportsTheAddressesThatOthersMayReach`, `TestExplainFollowsAHostsOtherAddresses`, `TestAddressesThatFlapCostFewReports`, `TestHostsAddressesWaitForTheUpgradeAndKeepNoHostFromJoining`,
`TestBothReleasesReadEntriesWithOtherAddresses` and `TestANewAgentClosesWhatRelease030LeftOpen`.

**Cost.** One more field in a controller's record, and no pool may hold such an address. A host's entry of about 13 bytes grows by as much for each address, and each takes 64 bytes and an index word in every kernel.
By arithmetic, 20,000 hosts with eight each make the directory 2.3 MB where it was 0.26; that was not run. An address that a host has by mistake is closed to the whole fleet.

**Left.** A ninth address stays open: `TestKnownAHostsNinthOtherAddressStaysOpen`. So does a new one for two or three seconds, one that the network translates to a host, and any of a host with the userspace filter.

**Tried and failed.** To have the receiver refuse what comes from another host's tunnel address and a masquerading port. A datagram still arrived over a management network, and so did GRE. And the sender's own service on port 27017 could no longer answer.

**Rejected, on paper.** To close only what one host has. Anycast would close just as its last but one host failed, and one host could open another's address.
