# What a write costs

[request-cost.md](request-cost.md) supersedes what this says of HTTP.

## The roofline

One change, on three controllers, at the least:

| step | least | why |
| --- | --- | --- |
| its request | 25 µs | one read and one write of a socket, at about 10 µs each in a virtual machine, and a few for TLS and JSON |
| its share of two commits | 5 µs at 30,000 a second; 350 at 2,000 | an entry takes three syncs of 100 µs and six messages, about 0.7 ms in all, and there are up to 1,000 a second |
| applying, three times | 3 × 5 µs | some 50 lines of memory, if their misses overlapped fully |

So 30,000 a second need 1.4 cores, and one apply goroutine could take 200,000. At the peak the commits dominate, and they are the price of latency: see [store.md](../decisions/store.md#pacing).

Measured, at 4,000 changes a second on 400 hosts and a busy machine (e73c242), a change took 690 µs. The handler had 150, HTTP/2's own goroutines 125, applying 3 × 38, the log 95, the scheduler 40, and the link to hosts most of the rest.
**A request is thus ten times its roofline.** Its profile is flat: no part of `net/http`, huma or JSON has over 3%. `net/http` passes a request through five goroutines. An HTTP/2 server
of our own could at best halve the request, and would be a large piece of code facing hostile clients. It was not built.

## Applying

We replayed 36,028 changes of a real `kestrel-peak` log onto its snapshot, in runs of 32 commands, and emptied the second-level cache between runs. Times are a thread's CPU time for one change, in µs.
The machine was busy, so compare only within a row. The rows on reading ahead alternate two copies of the state run by run.

| change | before | after |
| --- | --- | --- |
| packed commands (f0c1c71): decoding | 4.0 | 1.9 |
| reading ahead (ce2fa2b): in all | 25.5 | 22.1 |
| the same: under the state's lock | 23.9 | 15.7 |
| the same, in runs of 4 and of 64: in all | 29.5, 26.3 | 22.6, 24.3 |
| huge pages (d214b7e): in all | 22.1 | 17.8 |
| working a change out in place, with huge pages: in all | 19.3 | 17.9 |

What is left is three to four times the roofline, and flat. A change still allocates about 3 KB, mostly its record for the history, and new memory is never in the cache.

Huge pages had shown no gain before, in [a noisier trial](../decisions/store.md#collections). In three pairs of `kestrel-peak --duration 25s` on a quiet 32-core machine the controllers
took 5.44, 5.52 and 5.45 cores without, and 5.35, 5.36 and 5.33 with. Memory was the same, at 830 to 850 MB.

## One write for each message

`net/http` sends an HTTP/2 message's header and body apart. Both ends now hold a small write back until the scheduler has a turn for it.
In profiles at 4,000 changes a second, HTTP took 3.1 and 2.7 times as long as applying before, and 2.1 and 2.8 after, in alternate runs on a busy machine. So the gain is likely about a tenth of a request, **and is within that noise**.

## Where the time goes at the peak

In the quietest of those six runs a change's p50/p99 was 13/46 ms. Within a controller:

| stage | p50 | p99 |
| --- | --- | --- |
| from the request until it is applied | 2.8 | 9 |
| from then until it is enforced, for tenants on up to 100 hosts | 6 | 21 |
| the same, for wider ones | 13 | 44 |

On separate machines (8106be2) the controllers' time went to sending 23%, receiving 13%, planning 6%, the scheduler 13%, HTTP 18%, the log 12% and applying 9%. The write path is two fifths of it, so it alone cannot take 5.3 cores to 3.

## Wrong guesses

- **"The tail is collections and snapshots."** We listed the worst 200 ms of each run beside both, and they did not line up. A capture holds commands up for 4 to 7 ms.
- **"Syncs are slow because the log's segments are allocated but unwritten."** Writing zeros first took a sync from 255 to 215 µs. That is not worth reaching round the library.
- **"Decoding will be ten times cheaper when packed."** It is half, since the rest is allocation.
