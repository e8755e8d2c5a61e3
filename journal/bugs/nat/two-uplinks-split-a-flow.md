# A flow's large datagrams leave from another uplink's address

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

Open, and not in 0.3.0. Found by a model tester of the packet path.

**How it shows.** With a route over two uplinks and `fib_multipath_hash_policy=1`, 18 of 40 masqueraded UDP flows sent small and fragmented datagrams from different addresses.

**Cause.** Fragments hash without ports, so they may take the other uplink, and `sourceRules` keep a flow's address only on the device that has it.

**Not fixed.** Weighed, and not built: to keep the address on any device would strand flows whose route has moved to another provider, and to put datagrams together first would bring back [bug 44](../filter/fragments-darkened-host.md).

**Test.** `TestKnownAFlowsLargeDatagramsLeaveFromAnotherUplinksAddress`.
