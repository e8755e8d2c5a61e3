# A restore forgot the NAT addresses that came after its backup

Found by a model's reading of 0.4.0's restore, and shown only by its test.

**How it showed, and its cause.** A host that was installed anew at such an address masqueraded at once, so answers meant for the former host's tenants could reach others.

**Fix.** A NAT address that is new to its host rests if it comes during a restore's hold or within 190 s of its end. At first only a host's first one did, which missed a host that took over a forgotten one's address. `TestAnAddressThatABackupShowsAsTheHostsOwnDoesNotRest` has that case.

**Cost.** Such a host masquerades nothing for 190 s.

**Test.** `TestAFirstNATAddressRestsJustAfterARestore`.
