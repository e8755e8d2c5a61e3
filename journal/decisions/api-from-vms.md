# A VM calls the API through its host

## The problem

No VM reaches a controller, so a failover script or a CI runner needed a proxy outside the cloud. The way in had to leave that promise standing, and a guest that floods it had to cost only its own tenant. The options were judged by what can go wrong, and none was timed.

| option | verdict |
| --- | --- |
| The filter lets packets through to a second port on each controller. | Guests' packets would meet the controllers' kernels, and each bar on a machine's address would need an exception. A masqueraded caller shows only its host, so a request with no token could be charged to nobody. Not built. |
| The agent ends TLS, and sends requests on. | Every host would hold a key for the API and see tenants' tokens. Not built. |
| **The agent passes the bytes on,** over a connection that has the host's certificate and names the VM. | Chosen. The controller knows the tenant before the first byte. It needs no new port, and the agent picks a controller that answers. |

The filter already had a way to a namespace in which the agent listens, for DNS, with an alias that a VM's next owner cannot inherit. These calls take it too.

## The rule

`service:api` is a domain with a pattern that no DNS name has. So it has an id, a life in the window, a place in the history and an encoding on the link, with no new code for any of those. What differs is one branch in a verdict: towards that address, rules for addresses and lists are passed over. Every new tenant allows egress to anywhere, and must not get the API by that.

The agent could have asked for a verdict before each write, as the resolver does. A revocation could then be confirmed between the question and the write. So the kernel judges each packet, both ways. It keeps no record, and 1,000 packets a second make that cheap.

A guest can ask its resolver for the name `service:api`, whose digest would have been the rule's. That name is now escaped, as a query for a literal `*` is.

Terraform's search for leaks took a rule for anywhere to cover every name, and so would have missed a moment in which a VM could call the API. The service has a number that such rules leave out.

## Whose tokens

The listener could have taken any tenant's token. It takes only the VM's own tenant's, so that one tenant pays for a request whichever way it is counted, and a stolen operator's token is of no use from a guest.
