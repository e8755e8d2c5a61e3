# One owner for each name under .internal

Tenants' VMs and the operator's own zones shared `.internal`, and a host had to find out whose a name was. It passed on a dotted name once a controller had said that no VM has it, kept digests of the taken names to do so in an outage, and learnt which labels were zones from the answers.
`corp.internal` itself was [denied until then, and failed in an outage](../bugs/names/refused-name-said-not-to-exist.md). That page proves that no host can do better without being told.

So the operator now says which zones are theirs. A host passes those on with no question, and passes on nothing else. The stems, the learning, and the outcome "no VM has it, but ask further" are deleted.

| where the zones are named | verdict |
| --- | --- |
| In a flag of each agent | Rejected. The log must know them to refuse VMs' names, so each host would have to wait for the log to take its flag before it passed anything on. And a required flag would keep an upgraded agent from starting. |
| **In one setting of the cluster** | Chosen. It reaches hosts with the network, in the order of the log, and its command waits for them all. |

| a VM that has a name in a new zone | verdict |
| --- | --- |
| Loses it | Rejected. Its callers would reach the operator's machine. |
| Blocks the delegation | Rejected. One tenant could hold up every other's names. |
| Is asked about, name by name | Rejected. That is the old design, with its outages. |
| **Keeps it, by a list that is made with the delegation** | Chosen. No name joins the list later, so nothing has to follow it. Every host is sent it, so it holds at most 256 names. |

A host saves the delegation with its names. While it does not know it, the host still gives VMs' addresses, but neither denies a name nor passes one on.

The cost is a step in the upgrade, and one more command for a new cluster with such zones. Until then those names get `NXDOMAIN`, with a TTL of zero, so `status` fails on an upgraded cluster that has resolvers until the operator has named the zones, or said that there are none.
Only the chosen options were built.
