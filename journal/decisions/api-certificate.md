# The operator's own certificate

**The problem.** The manual had customers import the cluster's authority into their browsers. It lasts 30 years, has no name constraints, and its key is in every backup, so whoever held a backup could pass for any site to them.
The API must show a public certificate, while config files that pin the cluster's authority keep working. The two meet when `--api-name` and the public certificate have the same name.

| option | result |
| --- | --- |
| Choose by the name that the client calls | It serves every case but the shared name, which is the usual one. |
| Cross-sign the public issuer with the cluster's authority | The authority has a path length of zero. It would also let that issuer pass for a controller. |
| Have config files trust the system's authorities too | Any public authority could then take a join token or an operator's token. It fails for a private chain. |
| Have pinned clients call `controller.palisade.invalid` | It breaks a load balancer that routes by name. |
| **Choose by name, unless the client offers the protocol `palisade-authority/1`** | Chosen. The server never selects that protocol, and the name stays as it is. |

**A wrong guess.** I took it that every connection of the Go client would carry the offer. `net/http` clears the offered protocols for a WebSocket, and the client cleared them for transfers. So `vm console` and disk exports would have got the public certificate, and refused it. The client now makes that handshake itself, and a test counts the offers.

**What is left.** A program that pins the authority and does not make the offer, such as `curl --cacert`, must use a name that the public certificate lacks.

**Where the key is.** It is in the log, as the bucket's key is. Files on each controller would need a copy and a reload on each, and a new controller would start without them.

**A broken chain** cannot be told from a private one by the files alone, since both end in a certificate whose issuer is absent. So the chain must reach one of the controller's public authorities, or hold its own root.

**When to warn.** A fixed 30 days would fail `status` for ever on a certificate of six days, and on each renewal of one of 90. ACME clients renew with a third of the life left, so the warning comes with a sixth left, and 30 days at most.
