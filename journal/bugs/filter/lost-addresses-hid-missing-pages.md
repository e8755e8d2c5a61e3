# Lost addresses stood in for those that a host had yet to report

Found by a model tester of the reports in pages. No release had it.

**How it showed.** A host lost 2,000 addresses, and gained 750 as their minute ended. For up to 6 s `status` passed while a VM reached hundreds, and `pool add` took some.

**Cause.** The state compared only counts, so the addresses of pages that were yet to be replaced counted as reported.

**Fix.** Each page carries the fingerprint of the host's whole list, and the list is whole only if the state's has the same. A host sends every part that has changed out of turn, and not only its lowest new address, so a loss keeps `status` failing for no whole round.

**Rejected, on paper.** To send the whole list at once. As a datagram it needs fragments. By TCP it does not come from a host that reaches the controllers only through witnesses, so the short form would have to stay beside it.

**Cost.** A page has up to 7 more bytes. A host with over 64 addresses also fails `status` while it has yet to report a loss.

**Tests.** `TestLostAddressesDoNotStandInForUnreportedOnes` and `TestAHostReportsEveryAddressHoweverManyItHas`.
