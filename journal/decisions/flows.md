# Flows that a tenant can see, and who had a port

## The problem

`vm drops` told a tenant that packets were refused, but not whose. An abuse report names a host's NAT address and a port, and nothing recorded which VM had that. The answers had to cost under 3% of the packet rate, fit the agent's 64 MB, and let no VM hide another's entries. [The manual](../../docs/tenants/flows.md) says what was built.

## Options

Only the chosen design was built. The others were set aside by reasoning, and have no figures.

| option | why not |
| --- | --- |
| One eBPF ring buffer for the host | One VM's flood fills it for all, and the agent must read every refusal, though nobody may ever ask. |
| Log each flow's start and end | The kernel never sees most ends: a mapping just goes idle. The agent would hold every open flow, up to 262,144 for a VM, and a crash would leave starts with no end, which would blame a tenant for days. |
| Scan the mappings now and then | It misses a port that is used and reused between two scans, and a trie costs a system call for each key. |
| Log blocks of ports for each tenant, as carriers do | Shared ports are dealt for each peer, so a block names no tenant, and never a VM. |
| Send the notes to the controllers | It would outlast a host's disk, but puts every connection of the region on the machines that enforce changes. |
| Keep a record at the initiator's host too | `vm flows` would ask one host, but each packet would pay for a second lookup. |

## The choice

Both logs are pages of the VM's room, which adds 178 KiB to it. So they are bounded for each VM by construction, and outlast the agent. Refusals stay there until somebody asks.

A masqueraded flow is noted when its VM sends and its last note is 30 s old. Each note is thus evidence of a packet, and needs no partner. Packets from the peer make no note, since a stranger could otherwise put a tenant at a port that it had left.

The log on disk records when it was *whole*, and not when it failed. A crash, a full disk and an hour that has aged out then all look the same, with no write needed at the moment of failure.

## What it costs

The test binaries from before and after ran in turn, on four cores of a busy machine. Each figure is the percentage of a plain host's rate in the same run, as the median with the worst in brackets.

| | runs | before | after |
| --- | --- | --- | --- |
| small packets, one host | 3 | 106.6 (106.3) | 107.1 (106.6) |
| small packets, two hosts | 3 | 94.1 (94.1) | 93.8 (92.8) |
| small packets, masqueraded | 3 | 56.7 (56.2) | 56.5 (56.4) |
| new connections, one host | 6 | 107.8 (105.9) | 107.1 (104.7) |
| new connections, two hosts | 3 | 100.6 (91.4) | 99.3 (97.3) |
| new connections, masqueraded | 6 | 57.5 (55.8) | 58.3 (55.4) |

A first three runs of the last row, each a quarter as long, gave 66 against 61, with the runs before alone spread from 59 to 70. The longer runs show no difference beyond their own spread, which is itself about 3% each way. The rate at which packets can be refused was not measured.

A VM that sent 784,000 datagrams to 8,000 outside ports in 25 s, and as many refused ones, took its agent from 34 to 36 MB. Its own notes overflowed, and its neighbour's connection was still found.

## What was wrong at first

- A host that was busy with the same tenant's other questions was named as one that did not answer. That is now a refusal, which clients retry.
- A lost note stands for the next 30 s of its flow too, so a gap has to outlast its cause by that long.
- Notes alone miss a connection that is open and silent. Its next note now reaches back to the one before, and a question also reads the live records.

## Reasons that a host cannot know

A quarantine only withholds rules, so its refusals were listed as `no_egress_rule`. To tell hosts of quarantines would have changed the policy's format and the programs for the sake of a label.
The present state alone would be wrong again as soon as the quarantine was lifted, which is when a tenant is likely to look. So the controller also reads the lifts from the history, and counts a quarantine until its lift was enforced.
It dates a refusal by when the host's answer came, and no longer by when it asked, since a question may wait a second for its turn. `vm drops` has no times or peers, and so names both causes.

## A loop of questions

A host rested four times as long as each reading took, but did not count the call itself. Six loops of `vm flows` cost the agent 28% of a core on a busy machine.
Each call now counts for 3 ms more, and a tenant gets a tenth of a core after a burst of 200 ms. The same loops cost 10%, and none was refused.
