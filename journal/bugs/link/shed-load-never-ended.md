# A shed tenant's load never ended

A shed tenant's grants [wait for its load](../../../docs/design/link.md#a-host-that-is-behind), and that wait could be endless on a link that was mostly idle.

A host with the kernel filter had a link of 200 kbit/s, and shed a tenant that replaced 16,000 rules. Left alone, it loaded the tenant again in under 30 s, through a restart of its agent and one of the controller.
When the tenant went on to replace 2,400 rules every 10 s, a grant still waited after 100 s, and the tenant's traffic there was denied throughout.
Each change made the host shed the tenant again. That cancelled the snapshot, which needed longer than 10 s.

The simulation then showed a second fault. A change of 1,200 rules is too small to be blamed, but was late beside the snapshot. So the host was fenced, which darkened its other tenants.

| option | result |
| --- | --- |
| Acknowledge past a shed tenant's lag | Not built. Updates would then start after the lag, so on a busy cluster no pull might close it. It also changes what an acknowledgement rests on. |
| **Keep the snapshot, and then pull the changes that were skipped** | The same grant was confirmed after 41 s, while the changes went on. A neighbour lost none of 800 packets. |

To shed a tenant again now costs it nothing, so the host does that for a late change of any size.

## What no fix can remove

Both remainders were looked at again for 0.5.0. Nothing was built for them, since each way out breaks another promise.

**A tenant that changes faster than its host's link stays shed.** New rules can be random, so no encoding lets such a link carry them. The host then lacks revocations, and there are four things to do.

| option | what it breaks |
| --- | --- |
| Pass the tenant's packets on its older table | One firewall |
| Hold back or refuse its changes until the host has them | Revocations never queue: a list that replaces another revokes, and one slow host would delay that at all healthy ones. |
| Fence the host | Good neighbours |
| **Deny that tenant on that host** | Nothing: it is what is promised of a host that is too slow for one tenant. |

**Its grants wait for as long as its load takes.** That time is the tenant's size over the link's rate, and the rate has no floor. At any deadline the host either has a lease and denies what was granted, so that a confirmation would be false, or has lost its lease, which darkens its other tenants.
A third way would be a lease for each tenant of a host, with that tenant's VMs shown as cut off there. It would weaken what a confirmed grant means, so it is a change of the promises and not a fix.
