# A whole tenant, or only what a host needs

## The problem

Every host of a tenant gets all of that tenant's changes. About two thirds of the edits at peak are ingress rules, and a host needs a group's ingress rules only
while it has a VM in that group. For a large tenant nearly all of those go to hosts that have none. Leaving them out looked like a large saving.

The rest cannot be left out so simply. The responder's host judges the whole flow, so it needs the binding, groups and egress rules of any VM that might call.

## The options

Commit f79de51 has all three, chosen by `PALISADE_DELIVERY`, and ebdb09e removes the last two. They work on the userspace filter only.

- **`whole`** (chosen). A tenant's changes and its snapshot are encoded once, and every link copies the same bytes.
- **`scoped`.** Each link remembers which groups its host has a VM in, anywhere in the window, and filters the encoded ops and the snapshot by that. When the host gains a group
  it gets that group's ingress rules with their lives over the window, and when it loses one it is told to forget them. The initiator's host checks no ingress for a remote responder.
- **`silent`.** A scoped update is often empty, yet the barrier waits for its acknowledgement. Here the replica withholds it and acknowledges for the host, which already enforces the same.

## Figures

`palisade-lab bench workloads/kestrel-peak.json --hosts 500 --rate 1000 --duration 20s --seed N`, with seeds 4401, 4402 and 4403 and the order rotated. The runs had
eight cores of a shared machine and kept about six and a half busy, so the times are good for comparison only. The checker passed all nine.

| | `whole` | `scoped` | `silent` |
| --- | --- | --- | --- |
| controllers, cores | 2.81, 2.96, 3.02 | 3.01, 2.97, 3.07 | 2.86, 3.10, 2.84 |
| hosts, cores | 2.76, 2.84, 2.90 | 2.80, 2.80, 2.88 | 2.69, 2.82, 2.69 |
| p99 to enforced, ms | 183, 150, 143 | 178, 157, 166 | 200, 166, 133 |
| updates a second, thousands | 21.9, 22.2, 22.2 | 21.1, 21.5, 21.7 | 20.9, 21.0, 22.3 |
| sent to hosts, MB/s | 6.28, 6.26, 6.09 | 4.45, 4.49, 4.37 | 4.11, 4.12, 4.15 |
| sent while loading, MB | 144, 144, 145 | 124, 124, 125 | 124, 124, 125 |
| largest controller, MB | 126, 127, 125 | 142, 143, 142 | 140, 140, 140 |
| largest process of 62 or 63 hosts, MB | 145, 145, 139 | 125, 124, 122 | 125, 122, 124 |

Scoping saves 29% of the bytes, or 34% when silent, and 14% of the hosts' memory. It costs a controller 12% more memory. CPU and p99 differ by less than one variant's runs do.

A message costs about the same whatever it carries, and the number of messages did not fall. We expected `silent` to cut it. The likely reason that it did not: a paced update gathers
many changes of the large tenants, and one membership or egress edit among them means that it must go. At 4,000 hosts each host has a smaller share of a large tenant's groups,
so more bytes would be saved, but updates would be no emptier of those edits. That size was not measured.

## What the checker found

The first scoped build delivered 139 packets wrongly and dropped 42 needlessly in one run of `laptop.json`. Neither host had a wrong rule. The initiator's host, checking only
egress, tracked a flow that the responder's host refused. A packet the other way then left as a guessed new flow, on its sender's egress rules, and the first host's record
overruled the guess and took it for a reply. No one had checked an ingress rule. [Overruling a guess](packet-path.md#who-initiated) is safe only because both hosts judge the whole flow.

The fix was for a host that guesses to judge the reverse flow too, and to call itself sure if that is refused. It has a price. If a host reboots, its VM speaks first and
the flow is then revoked, the flow carries on the other way round where the rules allow that. With whole tenants it ends. The conformance suite gained the case
`RefusedFlowHasNoReplies`, which the first build fails.

## The choice

Whole tenants. The bytes are 12 kB a second for each host, and nothing is short of them. Scoping adds state for every tenant on every link, a snapshot filtered for each host, and a subtler
packet path. It would be worth another look for hosts behind thin links, or for tenants whose rules outweigh their VMs.
