# A whole tenant, or only what a host needs

The first trial kept whole tenants. [The second](#the-second-trial-holding-less), after flows and rounds had changed, reversed that.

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

## The first choice

Whole tenants. The bytes are 12 kB a second for each host, and nothing is short of them. Scoping adds state for every tenant on every link, a snapshot filtered for each host, and a subtler
packet path. It would be worth another look for hosts behind thin links, or for tenants whose rules outweigh their VMs.

## The second trial: holding less

Since then only the responder's host judges a flow, which removes the subtler packet path, and [rounds](rounds.md) wake only the hosts that a change concerns.
But a host still applied every edit at its next update. At `bulk-rules` that is 20,000 a second at 0.4 µs, or 1.6 cores for a worker of 200 hosts, which has one.
A group of 25 VMs is on 0.6% of the hosts, so nearly all of the ingress edits were wasted.

### The design (e5b7ede)

A host's copy of a group's ingress rules need be right only at the versions at which it has a member. So a host that gets its first member needs no history: it is sent the rules as they are, to live from that version.

- The ledger already knew each group's hosts. It splits a change into ops for all the tenant's hosts, which a rack still shares, and ops for some. The agent merges the two by version.
- One new op, `ClearIngress`, comes before a group's rules, and goes alone to a host that has lost its last member. Both filters have it.
- A group on over 256 hosts, or half the fleet, stays shared. When it narrows, all hosts clear it and its own get it again. Otherwise the rest would keep its rules for ever.
- Snapshots stay shared, and the host drops what it does not need as it loads one. No link and no agent keeps a list of groups, so any replica can send, and an agent can restart.

Filtering at the host was not built. Each host would still hash and open every edit, and would need its groups across restarts of its agent, in both filters.
Bindings, memberships and egress rules stay whole, since any VM may call.

### Figures

4,000 hosts on one machine of 32 cores, with the checker on: 82a39a4, and the same with this change. **Each is one pair of runs**, beside other work at idle priority, so the peak's p99 is far above a quiet machine's and says little.

| | whole tenants | only what is needed |
| --- | --- | --- |
| `kestrel-peak`, 12 s, seed 5101: p50 / p99, ms | 22.8 / 205 | 16.5 / 113 |
| workers' µs an update; updates a second | 41.7; 284,000 | 39.0; 305,000 |
| peak resident MB a host | 4.67 | 3.82 |
| controllers' cores; MB of the largest | 5.6; 830 | 6.0; 831 |
| `bulk-rules`, 15 s, seed 5102: refused | 7.2% | none |
| p50 / p99 of accepted changes, ms | 416 / 2,960 | 80 / 378 |
| workers' µs an update; updates a second | 366; 35,000 | 58; 191,000 |
| peak resident MB a host | 5.07 | 3.77 |
| controllers' cores; MB of the largest | 5.4; 856 | 6.5; 859 |
| `bulk-members`, 10 s, seed 5103, profiled: refused | 39% | 33% |
| p99 of accepted changes, s | 8.9 | 5.4 |
| workers' µs an update | 592 | 596 |
| live heap, MB a host; its lists of rules | 1.99; 0.31 | 1.62; 0.07 |
| promises broken | Bounded wait 70 times, and 2 leases | Bounded wait 3 times |

The first two workloads kept every promise. `bulk-members` overloads the hosts either way, since all need every membership.

With a tenant of 100,000 VMs on 400 hosts, the live heap fell from 3.48 to 2.94 MB a host, and its lists of rules from 0.64 to 0.19. Such a host has 250 of the tenant's VMs, so it keeps far more groups than one of 20,000 would.
Resident memory stayed at 6.4 MB, since a worker fills 6 before it collects. The times of those runs, and of `bulk-rules` at 400 hosts, followed the machine's other load and are of no use. All kept every promise.

### The choice

Kept, for about 310 lines. It gains 18% of a host's memory at the peak and little time, as the first trial did, but hosts now keep up with bulk edits of rules. `bulk-rules` still misses the 150 ms that any shape should keep to.

What it costs:

- A new member carries its group's rules, and admission does not charge for them. The default quotas bound that at 200 rules a group, and 20,000 a change. Since 8f07e14 a host has [at most one such copy outstanding](../measurements/reviews.md#scoped-rules-and-the-last-changes-of-030).
- Ops for one host are not sent in pieces. It pulls if it lacks more than about 1,700 edits of its own groups at once.
- A host may keep rules that it never reads: of a group that was wide in a smaller fleet. They are replaced if it gets a member.

4,000 seeds of the simulation passed. Two new mutants are caught by seeds. A third, a shared snapshot without the host's own edits, was caught by 10 seeds of 2,000 and, after other changes, by none. It has a scripted test.

The new property test first allowed no flow at all. Its VMs had ids of 64 bits, and a table keeps 40. The older test of concerned hosts shared that generator, and so had never compared a flow. It passes now that it does (e0966eb).
