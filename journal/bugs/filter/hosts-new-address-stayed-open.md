# VMs reached a public address that another host had gained

Found by a model's review of what 0.4.0 had weakened, and shown by the case `vm-reaches-hosts-new-address`.

**How it showed.** A host gained a second public address. Long afterwards a VM on another host connected to a service there, and only `status` said so.

**Cause.** [Closing networks](../../decisions/closed-networks.md) replaced the list of reported addresses, since that list could never be whole and let one host's word bind the fleet. The report then closed nothing.

**Fix.** Both now hold. Each reported address is one more closed network, so neither filter has code for it, and `explain` knows it for the past too. Hosts report only what no closed network covers, so the list is empty in most fleets.
The operator keeps the last word, by opening exactly that address. `status` fails until every host enforces the closure.
A host reports a lost address for a minute more, which bounds what flapping costs.

**Rejected, on paper.** To put the addresses in the hosts' routes, as 0.3.1 did. That sends less for a change, but makes every entry of the directory larger.

**Cost.** A barrier over the fleet for each change of the list, which is sent whole. It is a new field of the hosts' protocol. An address that a host has by mistake is closed to all VMs.

**Many addresses.** At first a host reported only its lowest 64 open addresses, and 64 others. The rest stayed open, and one inside a pool could be given to a VM. Now each request has one page, and replaces what the state has in that page's range. The pages go round for ever, and one with an open or a new address goes out of turn.
One long report would need fragments, on which the lease would then depend. Separate pages for the two kinds would uncover an address as it passed from one kind to the other. Plain turns, tried first, made an open address wait behind closed ones.

**Reboots.** The lingering addresses were in the filter's memo, which a reboot erases, and a controller forgot its own at any restart. A host now saves them on disk, and a controller starts from its record.

**Left: the time until a closure.** No sender can close it. Take two runs, in which an address belongs to a stranger, or has just passed to a host. Until a message from that host arrives, the VM's host sees the same in both, and must pass the packet in the first. It must do so without a quorum too, since allowed traffic is promised through any outage.
`TestKnownAnAddressThatIsGainedInAnOutageStaysOpenUntilItEnds` shows it. Witnesses could carry reports in an outage. That would shorten the time, and has not been built. Nor has a filter at the receiver, which would have to tell masqueraded packets from their host's own, on controllers too.

**More than 4,096.** At first the addresses past that bound stayed open. Hosts are now sent runs of addresses, at most 4,096, and the state keeps every address. A block of addresses in a row takes one run, so it is closed exactly, whatever its size. If there are more runs, the smallest gaps between them are closed too, and `status` says how many addresses that costs.
Every filter holds the list, and a table of bounded size cannot hold every set of addresses. So past some bound it must pass a host's address or drop a stranger's, and this chooses the drop (`scattered-addresses-close-others`). A run takes 7 to 11 bytes, where an address took 5.
To put the covering networks among the operator's closed ones would have needed no new field, but a smaller opened network would then have overruled them.

**Tests.** `TestAnAddressIsClosedWhileAnyHostReportsIt`, `TestAnAddressThatFindsNoRoomIsClosedToo`, `TestAddressesInARowTakeTheRoomOfOne`, `TestACoverHoldsEveryAddressAndTheFewestOthers`, `TestAnAddressIsReportedUntilItHasBeenGoneForAMinute`, `TestAHostReportsEveryAddressHoweverManyItHas`, `TestNoPoolOrVMGetsAnAddressOfAHostsLaterPage`, `TestTheNextAgentStillReportsAnAddressThatWasJustLost`, `TestAnAddressThatAControllerLosesInARestartLingers`, and `AHostsFurtherAddressIsOutOfReach` in the suite of both filters.
