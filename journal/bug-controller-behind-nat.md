# A VM reached a controller at its `--listen` address

Bug 20. Found by a model tester that tried public reports here.

**How it showed.** With a controller behind NAT, a VM in the default group opened all three of its ports at the bound address.

**Cause.** Hosts were told only the advertised addresses.

**Fix.** A controller's record also has the addresses that it binds: for a wildcard, all that its machine has when it starts. It writes them once every controller is upgraded. Agents of 0.3.0 bar them too.

**Not fixed.** Another host's addresses, but for its tunnel's, still count as the outside. Hosts would have to report all their addresses as those change. The manual says to close them in the firewall.
`TestKnownAVMReachesAnotherHostAtItsSecondAddress` shows it. One way was tried and failed, and the other was not built. This is no proof that no fix exists.

- **The receiver refuses.** Tried, with rules that drop what comes from another host's tunnel address and a masquerading port. That stops the known test's datagram, and is no fix.
  A datagram still arrived over a management network, since it is masqueraded as the sender's address there. So did GRE, which has no port. And the sender's own service on port 27017 could no longer answer.
  To leave out the address would refuse other systems' ephemeral ports, and so an operator's SSH at random.
- **Hosts report.** The controllers' list goes whole in every profile and is searched in turn, so it cannot take thousands of addresses. The directory could, but agents of 0.3.0 cannot read a longer entry.
  This is the likelier way: a new part of the update, barring what just one host has. A service address that fails over between hosts, or anycast with one host left, looks the same, and would be closed.
  One host could also close any address to the whole fleet, and a service that VMs use at a host's second address, as the manual of 0.3.0 allows, would stop.

**Tests.** `TestNoVMReachesAControllerWhereItListens` and `TestBoundAddresses`.

**Cost.** One more field in the record. No pool may hold such an address.
