# A VM was `running` while its peers dropped its packets

Found by a model tester of the core, after 0.3.0, from a lead of an earlier one.

**How it showed.** A VM was pinned to a host that had not yet started. When it did, `vm start` returned, and peers dropped what the VM sent for 0.5 s more.

**Cause.** A host's tunnel address comes with its join, which passed no barrier. A first join did not even wake the peers, and a join from a new address only woke them.

**Fix.** A join that changes the address is a grant in each of the host's tenants, and its VMs are `starting` until that is confirmed.

**Test.** `TestAVMRunsOnlyOnceItsPeersHaveItsHostsAddress`.

**Cost.** One barrier in each of those tenants, which their later grants wait behind. Hosts' records gain a field. The rule holds once the controllers' upgrade is finished.
