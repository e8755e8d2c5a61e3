# Room in the kernel's cells

Package: `internal/host/filter/kernel/layout`.

## The problem

A change of the cells' format makes every agent drop its pinned maps, which resets connections. Release 0.4.0 does that once anyway. Three planned features touch the same records: blocks of addresses, rules that expire, and a VM that is bound to two hosts while it moves.
The old format had no room for them. A binding filled its 64 bytes, and the index had room for only 15 kinds of record.

## What changed

- A word of the index has 6 bits for the kind and 26 for the cell. That is 63 kinds, of which 15 are used, and 4 GiB a store.
- A binding's "ended" mark is the top bit of its VM's id. That frees four bytes for a second host, and three groups still fit in the first cell.

[Live moves](live-moves.md) now use the second host. They did not need the target's version that is planned below.

## How each feature would use it

| feature | records |
| --- | --- |
| A VM on two hosts | A peer needs only the second host's id, to send to both and accept both, and that goes in the free bytes. Only the target needs the version since which it has had the VM. That is a fact under a new kind, as a floating address is, so nobody else pays for it. |
| Blocks | A block is a box of addresses and services with a span of versions, which is what a node of a rule tree is. A flow must be free of blocks in every version of the window, so a block is stored as valid from version 0 and looked up just above the floor. The tenant's fact has spare values for the roots, so a tenant with no block costs no lookup. [Shelves](blocks.md) have since replaced those roots. |
| Expiry | None. The leader logs it as a change, and the agent's backstop is an update like any other. |

## Rejected, on paper

| option | why not |
| --- | --- |
| Cells of 128 bytes | Every store doubles, for fields that nearly no VM has. |
| A second host with its own version in the binding | It needs 12 bytes, which would push the groups of most VMs into a second cell, on the path of every new flow. |
| A kind of record for the second host, at every peer | One more lookup for each packet between hosts. |
