# Smaller faults of masquerading

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

All are from [masquerading in the gate](next-owner-inherited-nat.md). Found by model testers of that change, and by reading.

| how it showed | cause | now | test |
| --- | --- | --- | --- |
| On an uplink with no address, a flow's address changed when the host gained one. | The mapping noted only an address of the uplink's. | Fixed: it notes the host's first, and keeps it. | `TestAFlowKeepsItsAddressOnAnUplinkThatHasNone` |
| A VM's ICMP error quoted a header with a stale checksum. | A rule wrote the address, and cannot correct that sum. | Fixed: the gate writes it. | `TestAnErrorQuotesTheHeaderThatWasSent` |
| So does the host's own error about an answer. | The same, and it does not pass the gate. | Fixed: the alias leaves the header's checksum as it came, and the gate corrects it. | The same test. |

The first two fixes cost one more rule for each address of the host's, and the third a checksum of each answer's IP header. The host's firewall sees that header with a wrong one.
In the host's error the quoted TCP or UDP checksum is still the alias's.
