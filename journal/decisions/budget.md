# One budget of time for each tenant, and a pace for its clients

## The problem

The scheduler saw only writes, and only once they had been read. In the collapse of `packed-turnover`, requests lay unread for a mean of 2.2 s, and nothing refused them. Reads were refused only for memory, or after 1.5 s behind their own tenant.
One tenant could also hold half of each of several pools of turns, which together were more than the cores.

## The limit

An empty handler costs 220 µs, a refusal about 295 and a read of a VM about 300, at 5,000 a second ([request-cost.md](../measurements/request-cost.md)).
To serve 90% of its best under four times that load, a controller could spend 3% of a read on each refusal. **No HTTP server can do that, so the client must refuse.** A client that heeds nothing can only be left unread.

## The options

| | outcome |
| --- | --- |
| Refuse by a request's own age | Not built. A pause of the process would refuse everyone, and each refusal costs nearly a read. |
| Holds, as for writes | Not built. A heavy tenant sends for a round trip after each hold, which we estimated at 45% of the controller's time. |
| A limit of calls in flight, in the client | Not built. It is fair only within one program. |
| A pace, moved by the age of input (the first version) | In the model it swung between idle and a second of backlog, and served 52 to 69% of its best. |
| **A pace, moved by comparing what arrives with the pace that its senders knew** | The model serves over 90% for 1, 3, 500, 2,000 and 9,000 tenants. |

The model is in `internal/controller/api/meter/meter_test.go`. What the second version needed:

- **The delay is the backlog itself.** A pace reaches a client only with an answer, so the controller keeps a history of its budgets.
- **Requests sent before the pace was known are served.** Refusing them drained the backlog only half as fast again, and those refusals were all late.
- **Every tenant is told,** not only those near the budget. Otherwise paces lapsed, and the flood came back each second.
- **The budget never falls below two fifths of an equal part.** It had collapsed, and light tenants were refused.
- **Reads have their own budget in an overload.** With one for all, a flood of reads refused the same tenants' few writes.

The model also shows what remains. With 9,000 tenants at four times the best, or 2,000 at ten times, requests lie unread for 2 to 4 s, since each tenant must be answered once before it slows.

## What the model did not show

On real controllers, `flood-reads` still collapsed with that design: 567 reads a second were served, of a best of 14,438. A scaled copy with a trace of the meter showed three causes. We did not time the first two apart.

1. **The overload was never declared.** The mean age is noisy across connections, and we required it to grow at three reviews in a row.
2. **The turns for reads formed a convoy.** A turn that is handed to a waiter stands unused until that goroutine runs, so four turns can serve as few as four reads for each round of the run queue. A read that is already running now passes.
3. **Answers waited for intake's turns,** once for each 16 KB, and stopped their whole connection. That queue was behind the meter. Without those turns, the scaled copy went from 1,542 reads a second to 2,504, and from never recovering to 0.5 s. Each is one run on a busy machine.

## One tenant's flood

The pools at first kept their rule that a tenant gets half of each. [They no longer do](#floods-of-reads).
The revocations' connection needs no header: a connection is ranked by the class of its last request. A program that makes one call at a time keeps to one connection, and is spared a handshake.

## Results

Each figure is one run on 32 cores. 0.5.0 ran with the same bench. No run kept the promises about time during its flood.

| | 0.5.0 | before those three causes were mended | after |
| --- | --- | --- | --- |
| `flood-changes`: served a second, and the best | 3,589 of 6,950 | 3,721 of 6,949 | 4,356 of 6,641 |
| Its p99 in the flood, and that of revocations, s | 12.1, 10.3 | 3.3, 1.3 | 2.4, 1.0 |
| p99 of a refusal, ms | 706 | 591 | 525 |
| Recovery, s | 4.0 | 0.5 | 0.2 |
| The largest controller, MB | 2,002 | 938 | 831 |
| `flood-creates`: served a second; p99 of a refusal; recovery | not run | not run | 831 of 1,140; 3.2 s; 1.2 s |
| `flood-reads` | no report in 100 s | 567 of 14,438, and no recovery | **no report in 100 s** |
| `api-flood`: the other tenant's median and p95, ms | not run | 3.9 and 10.7, against 3.8 and 4.6 when calm | not run |

**The floods miss the goals of 90% and 100 ms.** Writes lay unread for only 4 to 5 ms on average, and queued in the scheduler for 170 to 260. So it is mostly the scheduler that refuses them, and it still lets a write wait up to 3 s before that. The next step is to give the meter that wait too.
`flood-reads` probably still collapses at full size, though its scaled copy recovers. We have no trace of that run. Its 9,000 tenants are the case that the model finds hardest, and reads that lie unread for seconds are then sent again to other controllers.

`api-flood` misses its 1.5 times at p95, and we did not trace that tail. The flooding tenant got almost nothing but refusals for its dear requests.

## Floods of reads

This supersedes what the results above say of reads. [Two later designs](floods.md) end the collapse.

**Turns are now one queue, served in rounds** by tenant and by token. They were three channels, so a turn took up to three wake-ups to hand over.
The half shares are gone. One rule is left, that the last free turn is for a tenant that has none, since no budget can interrupt a second's work on a policy file.

**The meter sheds by the length of that queue,** which it knows at each arrival from the pace of the turns. As the queue grows from 30 to 70 ms it refuses ever lighter tenants. It counts no queue while a read could pass, so on the library's server this seldom acts.

| what we tried | outcome |
| --- | --- |
| The queue's length, added to the time that requests lie unread | No overload was declared. A queue can grow by 3 s each second, which the governor took for a burst. It now keeps the two apart. |
| Shedding all but the tenants that had been quiet | It refused a tenant at a sixth of its share. Those under half an equal part are spared. |
| Sparing those always | With 9,000 tenants, their first requests alone probably made the queue of 2 s that one run showed. They are refused too once a round takes 70 ms. |
| Shedding by the time that a request lay unread | If a refusal costs a sixth of a read, the model's worst delay at four times its best falls from seconds to 170 ms. At two thirds, it serves only 60 to 83% of its best. So this went with [our own HTTP/2 server](http2.md). |

Each row is one run of `flood-reads` on 32 cores. None kept the promises about time.

| server | reads that run may pass | intake's turn | best; served, a second | p99 of a refusal | recovery |
| --- | --- | --- | --- | --- | --- |
| ours | no | one read | 19,693; 25,128 | 812 ms | 2.2 s |
| ours, refusing from the headers | no | one read | 18,803; 23,792 | 805 ms | 1.5 s |
| the same | no | 2 to 16 KB | 21,076; 8,528 | 7.5 s | 8.0 s |
| the library's | no | 2 KB | 15,801; 1,812 | 7.5 s | 4.5 s |
| **the library's, as it is now** | yes | one read | 11,527; 4,666 | 28 s | not within 10 s |

The last run's machine waited 270 core-seconds for its host, where the others waited under 5, so it compares poorly. It alone dropped allowed packets: 13.

**`flood-reads` therefore still collapses.** Two wrong guesses cost the most:

- **That a turn of intake should count bytes.** It takes one read, and TLS asks for only a few hundred bytes at a time while records are small. That slowness was what kept reading from outrunning service. The third row also has other work's later changes, so it does not prove that alone.
- **That one queue would end the convoy.** In the fourth row the meter's trace shows a queue of 1 to 5 s, and no read admitted for seconds. A waiter that is given a turn runs next only if its giver wakes nobody else first, and the library's handlers always do. So each turn probably waited for a round of the run queue, which was full of refusals.

The next thing to try is the fourth row with one read to a turn of intake, and a giver that yields as it hands its turn over, so that service goes before refusals.

### What is left

- **One tenant's flood** (`api-flood`) still misses its goal. On the library's server, the other tenant's p95 was 8.1 ms in one run, before reads could pass again. With our own server, the other tenant's p95 was 19.9 ms beside all seven excesses, against 4.1 when calm. It was 14.8 beside the four that need dear work, and 7.4 to 8.5 beside each of the others, with those four runs at once on one machine.
  So no one excess is the cause. Most slow revocations came in the first 10 s, while the heap grew by 500 MB, so the collector is the first suspect. That was not traced.
- **The backlog after an outage** no longer stands in the sockets. In one run of `outage-backlog` with our own server, requests lay unread for 55 ms on average, and queued for the log for 783. Counted from the first answer, half of the revocations were confirmed in 2.0 s and the last in 6.4, against a goal of 3.
  A busy tenant's revocations were held to an eighth of the log's window. That has since been changed, and not measured again.
