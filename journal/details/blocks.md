# Blocks and expiry: details

These points are too fine for [the manual's page](../../docs/tenants/blocks.md).

## Lists that cover a tenant's own VMs

Single addresses and `0.0.0.0/0` need no `--cover-own-vms`, and nor does a part of a pool that you block by itself.

## How files and arguments are read

A `;` may also part a table's cells, so what follows it is refused if it could be a prefix length or another block. Other numbers and ports need a space before the `;`, as in `192.0.2.7 ; 4711`.

A table may have commas, semicolons or tabs, and titles above its heading. It has one address or block in each row. Its heading says what the other columns are:

| heading | its column is |
| --- | --- |
| `prefix length`, `bits`, `netmask` and the like | the size of the network, which is 32 for one address |
| `note`, `reason`, `ticket`, `hits`, `updated` and the like | a description |
| `port`, `protocol`, `direction`, `expires`, `valid to` and the like | refused: write whole blocks, or use `--only` and `--ttl` |
| any other, or none | a description, but refused if it is a number, traffic or an address, or could hold the prefix length, as in `192.0.2.0,24 bits` |

A number under `number of bits`, or under `count` beside a bare address under `start` or `network`, could be the size of a network, and is refused too.
Dates, epoch times and reports such as `scanned port 22` are descriptions. A row is refused if it says `allow` or that it is not active, if what could be another row lies inside its quote or follows a soft line break, or if its only address is outside the table's column `ip`.

JSON is a list of blocks in quotes, or of objects with a `cidr`, such as `block list -o json` writes. An object's other members count as columns.
A provider's JSON, and `--select KEY=VALUE`, work as [for address lists](../../docs/tenants/address-lists.md#files). Geofeeds are read too, as are tables whose rows begin with a network's first address, last address and length.

As arguments, blocks need no quotes unless their words could be grouped in two ways. `egress tcp/25 192.0.2.7` and `from 192.0.2.7 ingress tcp/22` are refused, and `'egress tcp/25' 192.0.2.7` is two blocks.

## Expiry

A block may outlast the end that it shows by up to a second. If its commit took longer, as it does without a quorum, that end is moved. So it is if you add a block again in the last 200 ms before an outage of the controllers. When the time is up, the leader removes the rule or lifts the block, as a change that the trail marks as expired. When many end together, tenants take turns, and a block waits only for those of its own tenant's rules that were to end first.

If you add a rule again:

It ends when you now say, or never. A later end is a grant, and an earlier one a revocation. The CLI and the console first name the rule as it is.

With `rule replace`:

The new rule keeps the old one's end, unless you give another. If the group has it already, it keeps its own description, and the later of the two ends.
