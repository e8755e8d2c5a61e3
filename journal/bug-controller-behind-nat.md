# A VM reached a controller at its `--listen` address

Bug 20. Found by a model tester that tried public reports here.

**How it showed.** With a controller behind NAT, a VM in the default group opened all three of its ports at the bound address.

**Cause.** Hosts were told only the advertised addresses.

**Fix.** A controller's record also has the addresses that it binds: for a wildcard, all that its machine has when it starts. It writes them once every controller is upgraded. Agents of 0.3.0 bar them too.

**Not fixed.** Another host's addresses, but for its tunnel's, still count as the outside. Hosts would have to report all their addresses as those change. The manual says to close them in the firewall.

**Tests.** `TestNoVMReachesAControllerWhereItListens` and `TestBoundAddresses`.

**Cost.** One more field in the record. No pool may hold such an address.
