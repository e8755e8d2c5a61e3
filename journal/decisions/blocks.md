# Blocks

A block denies whatever the rules say. Rules stay allow-only and unordered, so their union still means one thing.

## In the window

A host admits a flow only if every version of the window allows it. So a flow passes only if no version blocks it: a block bites on arrival, and a lift waits for the floor.
A table therefore keeps, for each block, only the version that lifted it. No new barrier was needed.

## In the kernel

[cells.md](cells.md) planned one rule tree of blocks for each tenant. An update appends a whole tree, so one more block would have rewritten 10,000.
Blocks are instead kept on shelves: each /24, /12 or /0 that holds some has a small tree for each direction. The tenant's fact says which kinds of shelf exist, so a tenant with no block costs no lookup.
A change of a rule touches no shelf, and an established flow is judged again only when the window moves.

Measured on four cores of a busy machine, with `SmallPacketsBesideBlocks`, `FirstPacket` and `Edit`:

| | no block | 10,000 blocks |
| --- | --- | --- |
| Packets of an established flow | 100% | 100.6% to 101.0% |
| First packets, in six runs | 100% | 94.8% to 103.4% |
| A rule's edit, median | 5.2 µs | 5.3 µs |
| One more block | | 3.7 µs |
| Adding all of them | | 13.6 ms |

For a tenant with no block, the program before and after took turns on the same machine. These are medians of at least five runs, in percent of plain hosts' rates:

| | one host | two hosts | masqueraded |
| --- | --- | --- | --- |
| Small packets | 106.9, then 106.6 | 94.3, then 93.9 | 56.8, then 57.4 |
| New connections | 107.5, then 107.6 | 102.4, then 103.8 | 59.0, then 59.6 |

## Choices

| question | answer | why |
| --- | --- | --- |
| Does a block match the tenant's own VMs? | Yes. | `explain` needs no exception, and it can cut off one address inside. The command line warns of a whole private range, which published lists often have. |
| One list, or sets? | Sets, for each owner. | A feed that is replaced every hour must not lift what a person blocked. |
| Adding a block again, for less time | The later end counts. | A script that bans for ten minutes must not open what was blocked for good. |
| Are default blocks copied, or shared? | Copied. | The operator can lift one for one tenant, and no change concerns every host. |
| Does a policy file with no `blocks:` lift them? | No. | Every file from before 0.4.0 would. |
| A line of a list that is not understood | It refuses the file. | A skipped line is an address that stays open, and an error page in place of a feed would lift the set. |

## What testing found

The API refused any list of over 5,000 items before it reached the quota. The bench's load of 10,000 found that.
