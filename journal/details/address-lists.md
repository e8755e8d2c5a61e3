# Address lists: details

These points are too fine for [the manual's page](../../docs/tenants/address-lists.md).

## Changes

An address that stays loses no packet, even if another entry now holds it.

A list that a rule names cannot be deleted, and no list can be renamed. To change its name, put a new one, and replace the rules.

`explain` names the list and the entry that admit a flow, now or [in the past](../../docs/tenants/history.md). `audit` shows the entries that each change added and removed.

## Files

Tables are read [as for blocks](../../docs/tenants/blocks.md#lists), except that a row is refused if it says `deny`, `block`, `revoked` or the like, where a list of blocks refuses `allow`.
JSON is read as providers publish it: the entries are the addresses in its arrays, and those under a name such as `ip_prefix` or `cidr`, at any depth.

`--select KEY=VALUE` takes only the entries for which the file says so, in a column or in a member of an object around them. The key `section` stands for the names under which JSON has an entry.
Repeat a key to take any of its values. An entry must match every key. Letter case does not count, and a choice that no entry matches is refused with the values that the file has.

## Policy files and tokens

A [policy file](../../docs/start/tenant-guide.md#policy-as-a-file) with `address_lists` has all your lists, and deletes any that it leaves out. One without that key leaves them alone, so a job can follow a provider's file while the rules are kept elsewhere.
`export` writes the lists with the groups.

A token that is limited to groups can read lists and name them in its groups' rules. It cannot change a list, since other groups may name that too.

## How long a swap takes

These are swaps of every entry, on one machine with 32 cores that ran three controllers and all the hosts. The neighbour is another tenant on the same hosts.

| hosts | entries | the swap, median and p99 | a neighbour's p99, without and with swaps |
| --- | --- | --- | --- |
| 3, kernel filter | 10,000 | 52 and 77 ms | 13 and 49 ms |
| 3, kernel filter | 50,000 | 215 and 332 ms | 13 and 257 ms |
| 400, userspace filter | 10,000 | 97 and 203 ms | 17 and 95 ms |

The first two rows are `BenchmarkRevocationBesideListSwaps`, and the last is `palisade-lab bench workloads/kestrel-lists.json --hosts 400 --rate 200 --duration 15s`. The kernel filter [prepares a large swap](../../docs/design/link.md#a-host-that-is-behind) beside other tenants' changes. These runs predate that, and have not been repeated.
