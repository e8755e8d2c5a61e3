# Address lists: an outside end has groups too

A tenant that admits a CDN or an office had to write one rule for each network, in each group. A group takes 200 rules each way, and one provider's file has 37,525 distinct IPv4 networks.
Each edit of such a set was a change of rules in every group, and only 16 of those may wait for a host.

## The design

A list has an id from the space of groups' ids, and a rule holds that as its peer. An entry has a life, from one version to another, as a membership has.
When a filter judges an end that is outside, it looks up the entries that hold the address, and gives the end those lists as its groups. The search through the window is then the one that VMs already had, and so are its guarantees.

A masqueraded caller gets no groups, since its address is a host's, which other tenants share. Nor does a VM get any by its address: one list that happened to cover the pool would otherwise open every VM to every other.

| question | options | choice |
| --- | --- | --- |
| What does a change send? | The whole list as one versioned value costs 80 KB for each edit of one entry among 10,000. An op for each entry makes a swap 20,000 ops, each with its own header and bookkeeping. | Two ops, of the entries that go and those that come, at 5 bytes each. |
| Which entries do hosts get? | All of them, or exact differences of address ranges, or those that no other entry of the list covers. | The outermost. Nested entries would add steps to a verdict and change none. Exact ranges split one edit into as many as 32 networks. |
| How does the kernel find them? | One sorted array for each list costs a search for each list that a VM's rules name. One tree of all entries took 6.9 ms to rewrite for an edit of one entry in the prototype. | Shelves: entries are kept by their first 24, 12 or 0 bits, so a look-up reads three shelves and an edit rewrites one. |
| Whom does a barrier await? | Every host of the tenant, or those that can judge by the list. | The hosts of the groups whose rules name it. A list holds no VM, so no peer's host needs it. |
| How is a list known? | By an id that outlasts a rename, as a group is, or by its name. | By its name alone. Files and Terraform name lists in rules, and most of the provider's past bugs were of names that passed on. |
| May a token that is limited to groups change a list? | Only if all its users are the token's groups, or never. | Never. Another group may come to name the list, and the token would then hold the key to that one. |
| What does Terraform take? | A set, a list or a map of entries. | A map, as for rules and blocks. The plugin framework compares each element of a set with every other. |

## The limits

- **12 lists for one address.** An end's groups are a fixed array in both filters. The controller refuses a change that would exceed it, so no filter ever has to guess.
- **128 pending changes of lists.** Each can add a step to the search through a window, and the kernel's loop is bounded. Changes that only remove entries are never refused.
- **50,000 entries for a tenant.** That takes the largest provider's file whole.

Entries have no descriptions. They would be ten times the size of the list, in the log and in the state, and providers' files have none that a person would read.

## What went wrong

- The prototype gave an outside end a tenure that began 2^31 versions ago, so that it could reuse a VM's form. That is wrong for a quiet tenant, whose floor may be older. The form is now read again for each step, and begins at the last version at which the address joined or left a list.
- The first differential test of the two filters failed, and the kernel was suspected. The test had drawn a /8 around each filter's own tunnel address, and those differ.
- Every test passed while the API refused any list of over 5,000 entries, by its limit on arrays of any kind. The first real file that was put through a running cluster showed it.

## What a swap costs

The aim was that a swap of 10,000 entries is enforced within 250 ms and delays no neighbour. [The first half is met](../details/address-lists.md#how-long-a-swap-takes) on 3 and on 400 hosts. The second is not: a neighbour's median does not move, but its p99 comes near the swap's own time.
[waits-at-hosts.md](waits-at-hosts.md) has what was done about it since. One cause was known from the code: an agent built an edit's trees beside other work only if it had pulled that edit, and one of 100 KB may come in a rack's shared pieces instead.
With 4,000 hosts on the same machine the run was inconclusive, since the hosts could not keep time. Its swaps had a median of 364 ms, and the p99 of all changes went from 65 to 1,247 ms.

The agent's CPU time for a swap in the kernel filter fell from about 54 to 26 ms when an edit's shelves were gathered by sorting, in place of a map with four allocations for each.

## The reader

Lists and blocks share one reader. It walks a JSON document of any design, and takes the addresses in its arrays and those under a name such as `ip_prefix`. A schema for each provider was rejected, since providers change theirs.
A word such as `deny` refuses a row of a list, as `allow` refuses one of blocks. A file with no IPv4 entry is refused, since an empty list is what a failed download looks like.
It was checked against the files of ten providers, each compared with the networks that a plain pattern finds in it.
