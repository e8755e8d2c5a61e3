# Admission: what to refuse, and when

## The problem

Past capacity, a controller should refuse quickly, share itself fairly between tenants and refuse revocations last.
But three things look like overload and are not: a burst of four times peak, an election, and one tenant's changes
waiting 7 s for a dead host. At 2,400 changes a second that tenant alone has 17,000 requests open.

## What was chosen

- **Work and waiting are bounded apart.** A write holds a slot of the *gate* from submission to commit. After that it
  holds only a unit of the *budget*, which bounds memory and is large: 20,000 for a tenant, 60,000 in all.
- **Tenants take turns** at the gate by deficit round robin, with a change's size as its cost. Within a tenant,
  revocations go first.
- **Refusal goes by time, not count**, as in CoDel. Only when a queue has stood for 1 s is anything refused, and then only
  a request that has itself queued for 50 ms (500 ms for a revocation). A tenant that asks for less than its share is
  served at its first turn, so it is spared without any accounting of rates. A gap of 150 ms between commits starts the
  second again, so an election's backlog does not count.
- **The number of slots follows the commit latency**: as few as sustain 1,500 writes a second for one tenant (8 to 128),
  and 8,000 for all (128 to 512).

A plain rate limit was not built. It refuses on an idle controller, and its right value depends on the machine.

## Measurements

`go test ./internal/api -run XXX -bench Writes -benchtime 1x -v`: three real controllers, five hosts, 5 s. A hundred
tenants send 2,000 changes a second beside the offender. The 32-core machine was busy with other work throughout (load
average 55 to 145), and the offender shares a process with the others, so the tails are noisy. Compare within a table.

One tenant in 4,000 tight loops that ignore Retry-After; two runs of each, taken alternately. With no offender the
others saw 21/31 ms just before.

| gate | the others, p50/p99 ms | the offender's changes served | refused |
| --- | --- | --- | --- |
| none | 62/201, 90/289 | 105,000; 86,000 | 0 |
| fixed: 512 slots, 64 a tenant (commit a580c34) | 44/107, 38/92 | 104,000; 111,000 | 0 |
| by latency | 22/146, 22/71 | 31,000; 32,000 | 9,500 each |

Sizing by latency takes the others' median back to what it is with no offender. Its p99 is no better than the fixed
gate's within this noise, and two runs ten minutes earlier gave 32/335 and 46/346, when a plain burst of 8,000 a second
also had a p99 of 329. The price is that one tenant gets about 6,000 changes a second, not 20,000.

Twenty tenants in 8,000 loops, one run: the others saw 264/489 ms with no gate and 75/240 ms with it.

Nothing was refused at 8,000 a second (22/30 ms) or at 20,000 (35/88 ms). The election, the slow disk and the order of
refusal are tests on a simulated clock, in `admission/gate_test.go`.

## Wrong guesses

- **"64 writes in flight are too few to hurt anyone."** They are 192 over three controllers, about 11 ms of applying,
  and yet the others' median rose from 13 to 47 ms. A confirmation takes several commands in turn (the change, its
  floor, its opening), and each waits behind that same queue. So the queue must be short, but a small fixed number would
  refuse a busy tenant as soon as the disk is slow. Hence a limit by latency.
- **"The limit for all can be as tight as the one for a tenant."** Sized for 4,000 a second, it held a busy machine under
  20,000 a second (median 1.6 s, 1,845 refused), which the fixed gate had served at medians of 0.13 to 0.56 s. It is now 8,000.
- **Counting every departure as progress.** On a controller with no quorum, writes leave steadily by timing out. That
  would pass for a standing queue and earn a 429, which keeps a client there, where a 503 sends it elsewhere. Found by
  reading; it is now a test.

## What it does not do

When the processors themselves are full, the backlog forms in the connection and the scheduler, before the gate. An open
loop of 35,000 a second on the busy machine, with the fixed gate, had a median of 3.3 s and only 1% refused. A refusal also costs most of
what an accepted request costs in HTTP, so a client that sends without limit must be stopped by revoking its token.
None of this was measured with thousands of hosts.
