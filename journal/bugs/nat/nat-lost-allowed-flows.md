# Masquerading lost flows that were allowed

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

[Bug 53](../../bug-numbers.md). Found by model testers of the packet path and of public reports. Two parts were known.

| how it showed | cause | now |
| --- | --- | --- |
| An answer after 40 s, or after 70 s of a half-closed connection, was lost. | Linux's own timeouts | A mapping works as long as its record. |
| Connections were reset when the uplink bounced. | Masquerade forgets a device's flows. | No mapping names a device. |
| ICMP of some types did not leave. | Tracking calls them invalid. | Only their address is changed. |
| A caller on the tunnel's port got no answer. | It kept that port. | It gets another. |
| Refusals began at two thirds of a room. | Lists of 64 flows filled unevenly. | Every record can have a mapping. |
| Nothing came back if the uplink's forwarding was off. | The agent looked only at `ip_forward`. | It turns forwarding on for each device with an address. |

**Fix.** All but the last follow from [masquerading in the gate](next-owner-inherited-nat.md).

**Tests.** `TestAMasqueradedFlowLastsAsItsRecordDoes`, `TestEveryAllowedPacketIsMasqueraded` and `TestAVMMasqueradesOnlyItsShare`.

**Cost.** An operator who wants a device not to forward must say so in the firewall.
