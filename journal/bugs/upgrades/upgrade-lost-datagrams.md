# The upgrade lost UDP flows that opened during it

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](../nat/next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** With 10,000 tracked flows, 116 that opened during the takeover got no answer, and a stream to port 20000 lost 85 packets.

**Cause.** Tracking was read once, though flows went on beginning the old way. The whole range of ports was steered to the gate before the old flows on it had mappings.

**Fix.** Flows are mapped from three readings of tracking: at first, once new flows get mappings, and once all do. Until the old chains go, the rules list every mapped flow, and steer only those.

**Test.** `TestNoDatagramIsLostInTheUpgrade`.

**Cost.** The takeover, which runs beside other work, reads the host's table twice more.
