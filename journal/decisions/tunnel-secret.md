# The tunnel's secret

Packages: `internal/core/rollout`, `internal/core/packet`, `internal/host/filter`.

## The problem

A host believed any VXLAN packet that came from another host's address and named two VMs rightly. A tenant knows its own ids, and a former host knows everybody's. So a machine that could forge a source address could put packets into VMs.

## Where the secret goes

| option | result |
| --- | --- |
| A MAC over each packet, or encryption | It would stop a reader of the network too, at a cost for every byte. Not built: the network between hosts is the operator's. |
| A further header | VMs would lose more of their MTU, and cards would no longer know the packets as VXLAN. |
| Mask both inner MAC addresses | The receiver looks one up before it compares the other. Its drop counters would tell a tenant which half was right, so 40 bits could be guessed at a time. |
| **Mask the VNI and the sender's id, and compare all 64 bits at once** | Chosen. The receiver knows both values from the inner addresses, so the packet is no longer and needs no further lookup. |

## Replacing it

A revoked host knows the secret, so revocation and removal start a new one. There are three steps, each a barrier over the fleet: accept the new, send the new, and stop accepting the old. Hosts with a lease are never more than one step apart.

The last step first came 2 s after the second was confirmed. The simulation found needless drops, because it holds packets for up to 12 s. It now waits 15 s, which is an assumption of [the guarantees](../../docs/guarantees.md#assumptions).

A second revocation during these steps starts another round afterwards, since that host may have learnt the new secret.

A backup cannot know the secrets that were drawn after it. So after a restore each host keeps its own beside the new one, until the hold ends.

Secrets are derived from the ledger's key and the version that drew them. They are in no log entry, trail or answer of the API.
