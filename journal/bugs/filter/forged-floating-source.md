# A forged floating source matched the rules meant for that address

Found by a model's review of what 0.4.0 had weakened. The manual left it to the operator's edge.

**How it showed.** A machine outside sent to a floating address, with another floating address as its source. A rule for that one address admitted it.

**Cause.** A call between two hosts [leaves by the uplink](../../decisions/public-addresses.md) as a plain packet, so its receiver could not tell it from a forgery.

**Fix.** The sender's gate wraps a packet between two floating addresses in a UDP datagram between the same two, so routing is unchanged. It begins with SipHash of both addresses, keyed by the tunnel's secret.
The receiver's gate drops any such packet that has no right proof, unless it never left the host. A router's error about the wrapper is rewritten to be about the packet within, with 36 bytes less of MTU. No VM ever sees a proof.

| option | result |
| --- | --- |
| The tunnel, to the holder's host | Every host would need every tenant's floating addresses. |
| The tunnel's header, sent to the floating address | It would show the secret itself on the public network. |
| A mark in the IP identifier, or a high TTL | Sixteen bits are guessed in a second, and a near attacker has the TTL. |
| Wrap a packet before its checksum and segments are made | Tried. Linux keeps the mark of encapsulation across a veth, and then refuses to resize the packet, so the receiver lost every fragment. |
| **Finish the packet first, and then wrap it** | Chosen. It also asks nothing of any network card. |

**Cost.** Such packets lose segmentation offload, grow by 36 bytes, and share one pair of ports. Their rate was not measured. Firewalls between hosts see only UDP port 7704. Each packet to or from a floating address takes further searches of the pools.
No router can cut a wrapper up, so [the gate does](wrapper-forbade-fragments.md). Hosts of 0.4.0 and 0.5.0 cannot carry these calls between them.

**Left.** Whoever reads the traffic between hosts can forge the pairs that it has seen.

**Tests.** `OnlyAHostCanSendFromAFloatingAddress` and `ARoutersErrorIsAboutThePacketWithin` in the suite of both filters, and `TestRealStacksTalkBetweenFloatingAddresses`.
