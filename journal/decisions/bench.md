# The bench

The bench has to do two things that pull apart. It must be able to catch a packet that passes a few milliseconds too
late, and it must share 32 cores with 4,000 agents whose p99 is the figure being measured.

All numbers here come from a 32-core VM that other work was loading at the same time (load averages of 20 to 120).
They explain decisions. The figures that count are in docs/reference/performance.md.

## Changes that stay valid with thousands in flight

The load is an open loop, so during a seven-second stall one tenant has about a thousand changes unanswered, and the
cluster may commit them in any order. A generator that edits its model as it draws would remove a rule whose add has not
committed, and get either an error or a no-op that is "enforced" at once and flatters the latency.

So a change reserves the rules and VMs that it touches until it is answered, and a group's limit counts rules that are on
their way out. A test commits 300 changes in flight in random order, refusing one in ten, and fails on any edit that alters
nothing. Drawing a change and ten probes at Kestrel's size takes 14 µs, so 20,000 changes a second fit in a third of a core.

Creates and deletes come in shuffled pairs. Drawn as two independent streams, their difference is a random walk: with 900
of each it strays by about 42, and `address-reuse` has 30 spare addresses. That was reasoned out beforehand, but the same
trap was missed for batches. `bulk-edits` on 40 hosts left two creates waiting for ever, and reading the generator showed
that a delete of 50 VMs was cut to what a small tenant had while a create never was. Deletes now pick a tenant that has
enough.

## Aiming probes

Both ends' hosts judge the whole flow, so a host with stale rules is covered by its healthy peer. A missing barrier shows
only when *both* VMs are on faulty hosts, or in the few milliseconds after a confirmation. Random probes would almost never
be either. The prober therefore prefers both ends on faulty hosts, probes the newest confirmation first, and has the new
owner of an address replay the old owner's flows.

Ingress ranges are narrow, so that removing a rule really closes something. Egress ranges are wide, so that restricted
groups still reach something. On `laptop`, 51% of probes had to be allowed and 30% denied; with restricted egress
everywhere, 64% and 27%.

Orders go to workers every 5 ms. That is the bench's resolution: a confirmation that is early by less will often go
unseen here, and is left to the simulation.

## Faults without proxies

A proxy on 4,000 host links would add two system calls and a wake-up to every message of the path being timed. Instead each
connection is wrapped in the agent's own process. It goes straight to the socket, at the cost of an atomic load, until it
first meets a fault, and only then gains a queue and a goroutine.

Controllers are the real binary, so their links to each other do need a proxy, which is started only for workloads that
hinder those links. To cut one controller off, the proxy in front of each other one must know who is calling. All calls
come from one address and TLS 1.3 encrypts the client's certificate. Looking the source port up in /proc would work on one
machine only, so the proxy ends TLS and goes on with a certificate for the same caller.

Faults are not sent as events. The driver sums all active faults into one table of conditions and posts it to every
process, so overlapping faults need no undo logic.

A packed agent cannot be sent a signal. It is wrapped instead: a frozen one blocks at its next call to the clock, a socket,
the filter or a VM, and after a kill none of those calls has any effect. A real process can stop between any two
instructions; that is left to the simulation and to the kernel filter's tests.

## How many hosts a process

`kestrel-peak` at 600 changes a second for 10 s, one run each:

| hosts a process | GOMAXPROCS | workers' cores | p50/p99 ms | driver's lateness, p99 ms |
| --- | --- | --- | --- | --- |
| 125 | 2 | 8.7 | 506/1,373 | 47 |
| 125 | 1 | 9.6 | 206/571 | 15 |
| 500 | 4 | 8.9 | 216/697 | 18 |

The guess was that fewer processes would batch their wake-ups and cost clearly less. CPU hardly moved. The latencies say
nothing: other work differed between the runs, and the first setting gave 152/435 at 1,000 a second a few minutes earlier. The
default stays at one process a core with two Ps, so that a collection or a large snapshot does not stop a process's other
hosts. It has not been shown to be the best. A packed host takes about 9 MB.

## What the first runs found

- **The first run at Kestrel's size collapsed**, with 47,000 changes waiting after 30 s. Other work had the machine at a load
  of 120, which looked like the cause. It was not: later runs collapsed with cores to spare.
- **One API client was a fault of the bench.** All 9,000 tenants shared one HTTP/2 connection to each controller. Under a
  backlog the driver spent 15% of its time in `awaitFlowControl`, no change at all was answered for the last 10 s, and 34,022
  of 60,314 ended in doubt. With 64 clients every change of a 20 s run was answered, though p50 was still 10 s.
- **The rest was a convoy in the controller.** Each stalled at about three cores on a machine that was 12 to 18% idle.
  Goroutine dumps had 994 and 1,160 senders waiting for the replica's read lock. Go's `RWMutex` admits all waiting readers
  at each unlock and the next writer waits for all of them, so the apply loop turned once for each wave of fan-out.
- **The bench gave up on an overloaded cluster.** It allowed 5 s to read back a new VM's host, and ended the run without a
  report. A bad result is a result, so that read now waits as long as any other.
- **A create failed when its host was merely fenced.** Under `every-host-fault`, a slow host that rejoined at once made the API
  answer `vm_failed`. The wait now goes on.
- **The cluster moves a VM** whose host loses its lease before starting it. The record had no entry for that, so the bench
  now notes a waiting create's first host, and records a move of unknown time if it ends on another.

## What a stall may explain

[The manual](../../docs/contributing/lab.md#stalls) leaves out these details of release 0.4.0.

Stalls up to 250 ms apart that fill a fifth of the time count as one, since work then queues between them.
Each of these counts in `check.slow_under_strain`, and makes the run inconclusive:

- a 429 during a stall, if stalls took 100 ms since a second before its request;
- a delay no longer than the stalls that it met, plus the wait for any fault that they carried the change into;
- a keeper's stall of over 250 ms in a run that had an election, which is judged as the loss of the leader;
- a lease that ran out after long stalls had kept its own agent away for over 2.25 s.
