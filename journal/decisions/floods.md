# Leaving a flood of reads in its connections

This follows [what the budget's entry says of floods of reads](budget.md#floods-of-reads). Two designs end the collapse. **Neither is merged,** since the second slowed a busy region, and the first probably would.

## The problem

`flood-reads` collapsed on the library's HTTP/2 server, where a refusal costs most of what a read does. A trace of one controller showed why: **intake outran service.**
It had 14,000 to 88,000 goroutines, and up to 28,000 reads waited for a turn. Those are not runnable, so intake's yields did not wait for them. Commits and answers stood behind the rest for seconds, and no client heard of its pace in time.

## The first design: a gate

[floods.patch](floods.patch), on 076b06d1, let only 288 reads be under way, and has its own runs on 32 cores. It ended the collapse, and was not merged for two reasons.

- It counted reads that wait for the log, at all times. So a slow log could cap a steady region's rate of reads, and a timer had to open the gate.
- It deleted the meter's shedding, so a test's refusals took 2 s where they had 100 ms.

## The second design: a place in the queue

[floods-queue.patch](floods-queue.patch) has it, with its tests and its part of the manual. Apply it with `git apply`.
A connection that brings reads **takes its place in the queue of reads** for each 256 bytes, and only in a flood. That needs no count of what is under way and no timer, and never waits for the log. The shedding and its test are unchanged.

It keeps two parts of the first: the client's window, and the end of a connection whose reads lie unread for 1.5 s. The window now binds only after a paced read has taken 200 ms, so that a pace alone does not make a client refuse more.
The first design's client also took a lost read for a refusal. That is left out, since it hid a dead controller for a second, and the window refuses the repeat anyway.

## The options

These are of `flood-reads` scaled to four cores: 60 hosts, 2,500 tenants, three controllers of four threads on one core, and a flood of 8 s. Each row is one run, on a machine whose load was 60 to 170, so the best rate varied from 3,100 to 6,700 a second.
All broke the two promises about time or were inconclusive. *Deaf* is `--ignore-holds`.

| intake | window | ends connections | best; served, a second | changes' p99, and revocations', s | recovery, s |
| --- | --- | --- | --- | --- | --- |
| As it was | no | no | 5,504; 979 | 11.8, 10.2 | 6.0 |
| The gate | yes | yes | 6,367; 7,304 | 1.1, 0.9 | 0.2 |
| The gate, only in an overload | yes | no | 4,132; 5,734 | 2.6, 1.0 | 0.2 |
| The same | yes | yes | 4,304; 7,113 | 2.3, 2.0 | 3.8 |
| A connection waits while any of its own reads queues | no | no | 3,222; 6,195 | 6.9, 2.7 | 4.0 |
| The same | yes | no | 5,173; 6,475 | 5.2, 1.6 | 0.8 |
| A place in the queue, in an overload | no | yes | 4,650; 5,152 | 6.6, 1.7 | 6.0 |
| The same | yes | no | 5,151; 6,013 | 5.6, 2.0 | none in 6 |
| The same | yes | yes | 5,439; 6,041 | 2.2, 1.3 | 0.5 |
| The same, also while 128 reads queue; deaf | no | no | 6,669; 5,547 | 66, 1.4 | none |
| The same, deaf | no | yes | 3,212; 4,452 | 4.8, 1.7 | none in 6, with a p99 of 153 ms |
| **The same, heeding the pace, and while 512 queue** | yes | yes | 3,117; 4,026 | 2.2, 1.4 | 0.5 |

So each of the three parts is needed. The gate that is always on had the shortest tail, probably because it acts before the meter has found the overload, which took 0.5 to 1.3 s.
More is served than the best, probably because the pace cuts the largest tenants, whose pages are the dearest. So that ratio flatters every design.

**Wrong guess:** that intake should wait from a queue of 128 on. On a virtual clock, one connection of 200 tenants then hid its flood from the meter for 3.7 s. We think that reviews which saw only another client's prompt read kept ending the stretch of growth.
From 512 on, the meter finds a slow controller's overload first. A connection is also ended without the meter's word, in case it does not.

## At full size

The second design, acting from a queue of 512, ran in turn with the code before it, three times each on 32 quiet cores.

| `flood-reads`, seeds 106601 to 106603 | before | with it |
| --- | --- | --- |
| Best, a second | 16,426; 16,446; 15,528 | 16,217; 15,563; 19,951 |
| Served in the flood | 2,303; 1,322; 1,021 | 22,273; 17,157; 24,933 |
| p99 of a refusal, s | 28; 17; 31 | 1.5; 2.9; 1.5 |
| p99 of changes, s | 37; 28; 34 | 1.5; 2.6; 1.8 |
| p99 of revocations, s | | 0.4; 2.3; 0.8 |
| Breaches of Revocations never queue | 5,028; 5,285; 5,531 | 0; 198; 24 |
| Recovery, s | none | 0.8; 2.0; 2.5 |
| Memory, GB | 2.5 to 3.1 | 0.7 to 0.8 |

Neither lost a lease or mistreated a probe. Both broke Bounded wait.

| `region`'s first phase, `--hosts 2400 --rate 1000 --reads 20000 --real-hosts 200`, seeds 106701 to 106703 | before | with it |
| --- | --- | --- |
| Reads' p50, ms | 20.4; 20.2; 19.2 | 21.6; 22.9; 20.0 |
| Reads' p99 | 52; 55; 50 | 62; 84; 62 |
| Changes' p99 | 121; 129; 112 | 135; 170; 135 |

All six kept every promise, refused nothing and used 10.2 cores. But **the steady region was slower in all three pairs,** and we did not trace why.
Outside a flood the design adds only a few counters. So we suspect that 512 reads do queue there, as they wake after the applier has lagged for 80 ms. The patch therefore acts from 2,048 on.

## On separate machines

That version ran `region` in turn with the same code without it, on 33 machines whose controllers were three quarters full. All four runs were inconclusive about time.

| seeds 40201 and 40202 | without | with it |
| --- | --- | --- |
| Refused in the steady 30 s | none; none | 4,781; 520 |
| Refused in the whole run | 23,906; 20,355 | 48,972; 34,871 |
| Reads' p50, ms | 56; 47 | 115; 76 |
| Reads' p99, ms | 478; 432 | 713; 585 |
| Reads that failed | 122; none | none; none |

**So the higher bar did not help, and the design was rejected.** We did not trace it. A busy region's meter may often find reads overloaded, and writes then wait behind the reads on their connection.
The next attempt should give writes connections of their own, or act only on an overload that lasts.

## What is left

- What a client sends before its first late answer waits for up to 1.5 s, and so do other writes on that connection. So the slowest refusals miss their goal of 100 ms, and the promises about time still break.
- A client that ignores the pace and sends every lost read again keeps its own flood going. `net/http` itself repeats what an ended connection drops, and the window does not see that. The Go client recovers all the same, in a test on a virtual clock. The bench's transport does not repeat.
- The bench's tenants share 64 clients. With a client for each, the window bounds less, since each may have a few reads under way.
- A lower limit of streams was not tried. Go's client opens another connection when it reaches one, and changes that wait for a dead host need thousands.
