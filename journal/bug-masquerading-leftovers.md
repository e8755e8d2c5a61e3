# Smaller faults of masquerading

All are from [masquerading in the gate](bug-next-owner-inherited-nat.md). Found by model testers of that change, and by reading.

| how it showed | cause | now | test |
| --- | --- | --- | --- |
| On an uplink with no address, a flow's address changed when the host gained one. | The mapping noted only an address of the uplink's. | Fixed: it notes the host's first, and keeps it. | `TestAFlowKeepsItsAddressOnAnUplinkThatHasNone` |
| A VM's ICMP error quoted a header with a stale checksum. | A rule wrote the address, and cannot correct that sum. | Fixed: the gate writes it. | `TestAVMsErrorQuotesTheHeaderThatWasSent` |
| So does the host's own error about an answer. | The same, and it does not pass the gate. | Open. | `TestKnownAHostsErrorAboutAMasqueradedPacketQuotesAStaleChecksum` |
| A VM that sends GRE or ESP first gets what the peer then sends to the host. | Nothing in the packet tells the two apart. | Open. Only refusing such protocols to masqueraded VMs would close it. | `TestKnownAVMThatSendsFirstGetsItsHostsTunnel` |

The two fixes cost one more rule for each address of the host's.
