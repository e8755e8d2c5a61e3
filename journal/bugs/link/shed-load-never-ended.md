# A shed tenant's load never ended

A shed tenant's grants [wait for its load](../../../docs/link.md#a-host-that-is-behind), and that wait could be endless on a link that was mostly idle.

A host with the kernel filter had a link of 200 kbit/s, and shed a tenant that replaced 16,000 rules. Left alone, it loaded the tenant again in under 30 s, through a restart of its agent and one of the controller.
When the tenant went on to replace 2,400 rules every 10 s, a grant still waited after 100 s, and the tenant's traffic there was denied throughout.
Each change made the host shed the tenant again. That cancelled the snapshot, which needed longer than 10 s.

The simulation then showed a second fault. A change of 1,200 rules is too small to be blamed, but was late beside the snapshot. So the host was fenced, which darkened its other tenants.

| option | result |
| --- | --- |
| Acknowledge past a shed tenant's lag | Not built. Updates would then start after the lag, so on a busy cluster no pull might close it. It also changes what an acknowledgement rests on. |
| **Keep the snapshot, and then pull the changes that were skipped** | The same grant was confirmed after 41 s, while the changes went on. A neighbour lost none of 800 packets. |

To shed a tenant again now costs it nothing, so the host does that for a late change of any size.

**Still open.** A tenant that changes faster than its host can follow stays shed, since nothing holds its revocations back.
In the simulation, a change of 2,000 rules that was pushed in pieces filled a link of 136 kbit/s for 3 s, and its host was fenced. The real host, on its quicker link, was not.
