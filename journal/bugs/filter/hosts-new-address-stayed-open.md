# VMs reached a public address that another host had gained

Found by a model's review of what 0.4.0 had weakened, and shown by the case `vm-reaches-hosts-new-address`.

**How it showed.** A host gained a second public address. Long afterwards a VM on another host connected to a service there, and only `status` said so.

**Cause.** [Closing networks](../../decisions/closed-networks.md) replaced the list of reported addresses, since that list could never be whole and let one host's word bind the fleet. The report then closed nothing.

**Fix.** Both now hold. Each reported address is one more closed network, so neither filter has code for it, and `explain` knows it for the past too. Hosts report only what no closed network covers, so the list is empty in most fleets.
The operator keeps the last word, by opening exactly that address. `status` fails until every host enforces the closure, and for whatever finds no room.
A host reports a lost address for a minute more, which bounds what flapping costs.

**Rejected, on paper.** To put the addresses in the hosts' routes, as 0.3.1 did. That sends less for a change, but makes every entry of the directory larger.

**Cost.** A barrier over the fleet for each change of the list, which is sent whole: 5 bytes for an address, and at most 4,096. It is a new field of the hosts' protocol. An address that a host has by mistake is closed to all VMs.

**Left.** A new address is open for the second or two until it is reported and enforced, unless its network was closed first. No sender can close that gap, since until it is told, the address looks like any other of the Internet. The host that gains the address cannot either, since masqueraded packets may come from another host's own address. The limits of 64 and 4,096 could be lifted by reports in pages, which has not been tried.

**Tests.** `TestAnAddressIsClosedWhileAnyHostReportsIt`, `TestStatusNamesTheHostWhoseAddressesFindNoRoom`, `TestAnAddressIsReportedUntilItHasBeenGoneForAMinute`, and `AHostsFurtherAddressIsOutOfReach` in the suite of both filters.
