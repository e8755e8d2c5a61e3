# An address that changed its purpose skipped its rest

Found by a model tester of access, with the case `nat-address-becomes-floating`.

**How it showed.** A host's former NAT address was put in a floating pool. Another tenant took it within seconds, and received the first one's stream. The same happened to a floating pool that was added again as one for VMs.

**Cause.** Each purpose had a rest of its own, which only its own allocator read.

**Fix.** `fleet_rest.go` has one record, which is written when a host gives up a NAT address and when a pool is removed. Floating draws and VMs' draws pass over what rests there, and a host that joins with such an address lets it rest in its filter.
An address still passes from VM to VM at once. The upgrade starts a rest for each NAT address that the ledger remembers, since that has no dates.

A rest also counted from the release's date, so an outage before its enforcement could use it up. It now begins again at the confirmation.

**Rejected, on paper.** To refuse the pool. One resting address would hold up all the others for an hour, and a tenant could not take its own back from a pool that has been made larger.

**Cost.** Such addresses are unavailable for the floating rest, which is an hour unless the operator has changed it.

**Tests.** `TestAnAddressRestsBetweenAnyTwoPurposes`, `TestANATAddressRestsThoughFloatingOnesDoNot` and `TestARestCountsFromWhenHostsHaveDroppedTheAddress`.
