# Rules by DNS name: an answer is a fact, and only a rule permits

A sandbox platform could not allow only `pypi.org`. Its addresses change by the minute and differ from one resolver to the next, so no list of them is right.

## The design

A pattern is a **domain**: a record that comes with its first rule and goes with its last. Its id is a rule's ordinary peer, so barriers, expiry, quarantine and the window treat the rule as any other. Hosts get only the id and 96 bits of the pattern's SHA-256.

The resolver writes each answer into the VM's own table before it relays it. An address gets one entry for every pattern that could cover its name: `api.github.com`, `*.github.com` and `*.com`. A rule matches if the table has its digest for the flow's address, and that entry lasted until the flow was opened.

A query is judged as a flow to the resolver, by the same search of the window, in which a rule for its name matches on any port. So a swap from `udp/53` to a name refuses no query, and a block or a quarantine stops it.

## The options

The first three rows depart from the plan, which had a prototype. They were decided by reading the code, and the other designs were not built.

| question | options | choice |
| --- | --- | --- |
| How does an answer meet a rule? | Give the address its patterns as groups, as lists do. Or have each rule look the address up. | Each rule looks. An end has room for 19 groups, and lists may take 12. One CDN address can serve dozens of a tenant's names, and no controller could refuse the eighth, since none knows the answers. |
| How does a new pattern find old answers? | Keep the names, and match them before each update is applied. Or store an answer under every pattern that could cover it. | Every pattern. Matching would put work for each answer of each VM on a revocation's path, and needs care at a restart, a move and a restore. It costs about three entries an address, and a limit of 15 labels after a wildcard. |
| How does a flow outlive its answer? | An annex of 32 bytes for each record, with the flow's names. Or only when the flow was opened. | That time. It fits where an outbound record kept the acknowledgement of its SYN-ACK, which guards against forged callers, and a VM cannot forge its own address. So the pinned format is unchanged, and an upgrade keeps its records. |
| Whose answers are kept? | Those of VMs with such rules, or all. | All. Otherwise the change from `0.0.0.0/0` to names would cut open flows, and refuse the addresses that guests have cached. |
| Where? | One hash map for the host, pages of the room, or a hash map for each VM. | One for each VM, made at its first answer. No VM can fill another's, and one that asks nothing pays nothing. |
| What goes when it is full? | The oldest, or nothing. | First what is over and has no flow, and then what no rule of the VM has. Past that a lookup that a rule needs fails, and any other is answered and not noted. |
| Does an alias count? | The question's name, or any on the way. | The question's. A CDN's alias is shared by strangers. |
| A name in another script? | Convert it, or refuse it. | Refuse it, and give its ASCII form. It may only look like the name that was meant. |

A SYN begins its flow again. A closed connection's record stays for days, so a VM could otherwise call an address for ever from one port.

## What it costs

The aims were under 1 ms more for a lookup, and under 5% of other flows' packet rate. Both are met, but for a VM's very first lookup, which makes its table: that took 1.6 to 4.5 ms, against 0.8 before.

`BenchmarkLookup` and `BenchmarkBesideNames` ran on a quiet 32-core VM, in turn with the commit before names. Each figure is in µs, and is the median of three runs, with the worst in brackets. Each lookup is of a new name, from a namespace VM to a resolver on the same machine.

| | before names | now, with no names | now, with 200 on one port |
| --- | --- | --- | --- |
| a small packet, on one host | 6.4 (6.7) | 6.6 (6.7) | 6.8 (6.9) |
| between two hosts | 15.6 (16.4) | 15.7 (15.8) | 15.3 (15.4) |
| masqueraded; in the last column, by a name | 11.6 (11.8) | 12.0 (15.0) | 11.8 (14.5) |
| a masqueraded flow's first packet, likewise | 27.2 (27.9) | 26.5 (30.3) | 54.1 (60.1) |

| a lookup | before names | by a wildcard |
| --- | --- | --- |
| p50 | 587 (587) | 593 (687) |
| p99 | 1,055 (1,055) | 1,246 (1,285) |

The differences in the first three rows are near the noise, and one run's masqueraded packets were a quarter slower, with names and without. A flow by a name pays about 0.14 µs for each rule for a name on its port that is tried before its own, at its first packet and after each change.

Changes are no slower beside names. In three runs of 10 s each, in turn on the same machine, p99 to enforced was 47.2 ms (worst 49.3) for `kestrel-names`, and 47.7 ms (51.4) for `kestrel-peak`. The aim was within 10%.

## What went wrong

- The program loaded on Linux 7.3 and not on 6.1, which takes no map's key from a global function's memory. The key is now built on the stack.
- A guest may ask for the name `*.pypi.org` itself. Its own digest would be the wildcard's, and would have opened a private address.
- The simulation reported a query that passed after its revocation. A wide entry of an address list held the resolver, and the record knew only of the addresses that other probes used.
- The first benchmark showed no cost for 200 names, since its caller had another rule for anywhere. It now checks that.
- A full table gave up the oldest answers that no rule needed, which are those of a VM's longest connections. A swap from `0.0.0.0/0` to names then cut those. Answers with a flow now go last.
- A record that 0.5.0 wrote has a sequence number where the moment now lies. Three in four of those are in the future, so no answer covered the flow. A moment in the future now counts as older than every answer.
