# Lost addresses stand in for those that a host has yet to report

Found by a model tester of the reports in pages. It is open, and no release has it.

**How it showed.** A host lost 2,000 addresses, and gained 750 as their minute ended. For up to 6 s `status` passed while a VM reached hundreds, and `pool add` took some.

**Cause.** The state compares only counts, so the addresses of pages that are yet to be replaced count as reported.

**Fix.** None is built.

**Test.** `TestKnownLostAddressesStandInForUnreportedOnes`.
