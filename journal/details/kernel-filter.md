# Details of the kernel filter

These add to [the manual's page](../../docs/design/kernel-filter.md), which explains the terms.

## What a host needs

- Root, and little-endian Linux 6.1 or later with BTF. The oldest tried is Debian 12's 6.1, under emulation (`scripts/test-debian-kernel.sh`). One test of the suite fails there, by [the known issue](../../docs/known-issues.md) `shared-backlog`.

It adds [routing rules](../../docs/operators/network.md#forwarding) by which the host forwards for its VMs alone, and raises `neigh/default/gc_thresh3` to fit its VMs. It gives `palisade0` the address 169.254.2.1, and replaces any other ingress qdisc on that device.

| Kernel memory | |
| --- | --- |
| each VM on it | 1.8 MB up to 512 MiB, doubling with its memory to 17 MB at 8 GiB; 0.3 KB more for each masqueraded flow or resting port; 0.3 to 3.5 MB for [the answers](../../docs/tenants/dns-rules.md) of its resolver, once it has any |

## A packet's way

The program checks the sender's addresses, the lease, and which VM each address belongs to. The responder's host then finds the flow's record, which caches the verdict. It searches the rules, [address lists](../decisions/address-lists.md) and [blocks](../decisions/blocks.md) again only if the tenant's [window](../../docs/reference/glossary.md#changes) has changed.
If any step cannot finish, the packet is dropped, with no record and no reset.
A packet that is allowed is then charged to [the bandwidth](../../docs/tenants/limits.md#bandwidth) of each of its ends on this host.

The agent appends an update to memory that the program reads, and commits it with one atomic store, so no packet sees half an update.

A VM may offload TCP and UDP checksums, and TCP segmentation, to the host's network card. The host does any other offload in software before the verdict, which is slower. That applies to a VM's own tunnels, for example.
Under `lockdown=confidentiality` it does every offload that way. A packet that would make over 256 segments is dropped as `malformed`.

A DNS query to 169.254.1.1 goes to [the host's resolver](../../docs/tenants/names.md#how-it-works), and needs no rule.

## The code

| package under `internal/host/filter` | what it has |
| --- | --- |
| `kernel` | The `Filter`: its pinned maps, each VM's *room* (its tables of records and fragments), and the repairs. The tests of whole hosts are here. |
| `kernel/program` | The programs, written with the builder in `kernel/bpf`. |
| `kernel/layout` | The memory that they share with the agent. |
| `kernel/store` | The policy in that memory. `kernel/outermap` swaps its arrays, and the rooms. |
| `kernel/device` | The switch, the tunnel and the gate, and the host's routes and rules for them. |
| `kernel/masquerade` | The gate's maps, the tenants' shares of ports, and the uplinks. |

## Limits

- Each VM has 256 places for fragments of up to 1,480 bytes, which are kept for 30 s. A datagram whose fragments arrive in order takes one place. When all are full, the oldest fragment is dropped as `bad_fragment`. Fragments that no verdict has allowed can take only a quarter of the places from the others.
- The first fragments of an allowed datagram may reach a VM though the rest are refused. A datagram leaves for the outside only once it is whole. Each fragment then has the TTL and TOS of the first, and no DF bit. A fragment that is over the VM's MTU is `malformed`.
- Rules can be built to defeat their index, which makes a verdict take 90 µs. A verdict also costs more for each time that unconfirmed changes hand its flow from one group to another.
  It is cut short after half a million steps, or a few milliseconds. Each VM may spend a tenth of a CPU on verdicts that take over about 30 µs, and any more are refused as `flow_limit`.

## Figures

These were measured at commit 6ffc1374, on a quiet 32-core AMD EPYC VM. Each is the median of three runs, with the worst in brackets. **Every goal between two hosts, and for masquerading, is missed.**

The first three rows are of namespace VMs. The taps have no guests behind them, so the host's share of the time is at its largest. [The journal](../decisions/nat.md#packet-rates) compares release 0.3.1.

A flow's first packet costs 1.7 times as much with 20,000 rules on one port as with 20, against a goal of 2. A large edit's trees are built [beside other updates](../bugs/overload/neighbour-delays-revocation.md), so that they do not hold up a neighbour's revocation.

[The journal](../decisions/kernel-filter.md) has the other runs.
