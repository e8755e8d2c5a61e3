# The checker

## The problem

One firewall is a promise about all of a tenant's packets together. Each delivery can be allowed by some version near it,
and the history can still be wrong: a packet uses a grant, and a later one passes on a rule revoked before that grant. Neither
change need be confirmed yet, so judging packets one by one passes that history. The checker must decide whether *one* choice
of step instants explains them all, for 2.4 million packets and 240,000 changes in a two-minute run.

## Options for the order between packets

| Option | Verdict |
| --- | --- |
| Each packet alone, against the versions that could be in force | Not built. It cannot see the history above. |
| Difference constraints on the instants, solved by shortest paths | Not built. A revoke-and-regrant makes a packet's constraint a disjunction. |
| Search every choice of instants | Exact and exponential. It is kept as the oracle of a test. |
| Build the laziest firewall in one pass | Chosen. |

Write p(t) for the step in force at time t. A delivery over [s, d] needs a step that allows it in [p(s), p(d)]. If two
functions satisfy that, so does their minimum, disjunctions included. So a least solution exists whenever any does: the
firewall that steps only when a confirmation or a delivery forces it. Taken in the order of their ends, the packets build it,
and the history is wrong exactly when one needs a step that nobody had yet requested. The pass agrees with the search on
3,000 random histories, and the packet that forced the step is the evidence that a report quotes.

## The model

The product evaluates intervals over a window. The checker keeps a whole copy of a VM, or of a group's rules, for each change
to it, and asks about one version at a time. It skips only to the next change of an object that the verdict read.

It does not trust the sender's idea of direction. A packet may be delivered as the opener of a flow, or as an answer if the
other VM, by identity, has sent on the same ports. A filter that has forgotten a flow may rightly take a reply for a new one.

An unanswered change may apply at any time or never. Trying both for each is exponential, so there are two views: leaks are
judged with its grants and without its revocations, and drops the other way round. That is sound, but blinds the checker to
those facts for the rest of the run. The result therefore counts such changes.

## Early reuse does not show as a wrong delivery

The obvious check, that the new owner gets nothing meant for the old, cannot catch an early reuse: the tunnel names VMs as well
as addresses, so the receiver drops the packet anyway. Nor can the times of the two replies, since the delete's confirmation may
simply be slow. What works is to treat a reuse as a claim that the delete has cleared, and to look for a host that contradicts it:
one that delivers to the old owner, sends on to the old owner's host, or passes the tenant's packets while it has been cut off
since before the delete.

The workload matters as much. With the `early-reuse` mutant `laptop.json` kept every promise. Its 10 spare addresses and
2 deletes a second make a freed address queue for about 5 s, most of the wait for a lease. With 2 spare addresses and
10 deletes a second the checker reported 1,764 violations in 12 s.

## Faults of the checker itself

The simulation found all three.

- **An exponential search.** Porcupine took 42 of the 72 CPU-seconds of 400 seeds. Reads pile up in an outage, and the model let
  a write be tried ahead of an older version, to fail only later. Writes now must come in the order of their versions, and at most
  four overlapping reads of an object are kept. A run of 1,500 seeds then took 10 s, where 400 had taken 43 s.
- **A false alarm, seed 107479 at 07561cc.** A stray reply reached an address's new owner and, as the rules allowed, opened a flow the
  other way round. The checker knows that case, but had skipped the packet because its host's clock had lately been wild. It later
  called the revocation of that flow a needless drop. An unjudged reply now ends the must-allow claims of its connection.
- **A false alarm, seed 1039646 at 251dfd1.** A change that altered nothing was given the time of one barrier. It is confirmed only
  with every change before it, and a grant among those passes two. The first fix was too narrow: seed 2026909 at 56e5f8c showed the
  same for a revocation that also repeats a pending grant. Any edit that alters nothing now earns the second barrier.
- **Both cures were too wide.** One host that is dead, paused or cut off can hold only one barrier, so the second now needs two faults, two hosts, or a fault under which a
  host answers now and then. An unjudged reply counts only if it left its host and some version lets it open a flow, and outside TCP only until four minutes of silence.

## Speed

`BenchmarkKestrel`, on 8 cores of a shared 32-core AMD EPYC, with 120,000 VMs in 9,000 tenants:

| Record | Time | Memory |
| --- | --- | --- |
| 2 minutes: 240,000 changes, 2.4 million packets | 3.8 s (4.5 s on a busy machine) | 1.3 GB allocated |
| 30 minutes: 3.6 million changes, 36 million packets | 81 s, on a busy machine | 11.7 GB at peak, the record included |

The benchmark's packets have no fates, and each is its own connection. Tenants are checked in parallel, so the largest sets
the time. The record is held whole; a run of hours would need it streamed.

## What counts as a fault in the simulation

[The manual](../../docs/contributing/simulation.md) leaves out these details of release 0.4.0.

In the simulation, a packet for a VM that its host has loaded and has yet to start is lost, which breaks no promise. A drop at a host that is still loading needs a fault of that host or a controller.
A VM that moves away and back loses only the flows from before it stopped. A witness that lost its files counts as down until it has had a second of service.
