# A blocked address's ICMP errors reached the VM

Found by a model tester of access, with the case `blocked-address-sends-icmp-errors`.

**How it showed.** A tenant blocked an address. That machine sent "fragmentation needed" and "port unreachable" about a VM's flow with another peer. Both were delivered, and the VM lowered its path MTU.

**Cause.** Any router may report on a flow, so both filters put the quoted peer in the sender's place before they judged. The blocks never saw the sender.

**Fix.** Once the quoted flow is allowed, the blocks are asked about the same flow with the error's sender as its peer. A match drops the error as `blocked`.

**Rejected, on paper.** To judge the error as an inbound ICMP flow. A block of all ingress from `0.0.0.0/0` leaves a VM its own calls, and would then have broken their path MTU discovery.

**Cost.** One more search of the blocks for each error from the outside. A tenant that blocks a router on its own path loses that router's errors.

**Test.** `ABlockedAddressReportsOnNoFlow`, in the suite of both filters.
