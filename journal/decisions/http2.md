# Which HTTP server, and what a read waits for

This follows [request-cost.md](../measurements/request-cost.md). **The API stays on the library's server,** though ours costs less.

## The problem

In [a full region](../measurements/where-time-goes.md), each controller serves 6,400 requests a second. In a profile of one, they took 47 of its 130 core-seconds, or 245 µs each, and a third of all that it allocated.
The library's HTTP/2 server took 110 µs of each, in five goroutines. The views of the state took 48, and the rest was the frame, the encoders and the writes' way to the log.

The limit is one read and one write of a socket, a read that finds it empty, and TLS. Those took about 30 µs there. A request must also be parsed, and must look up a token and a record in cold memory.

## The servers

[http2-servers.patch](http2-servers.patch) sends a server requests over 128 connections. Each waits for a shared tick of 4 ms, as a read waits for its batch, and gets 600 bytes. These are µs of the server's time on 8 cores of an idle machine, in one run.

| | 5,000 a second | 20,000 | why not |
| --- | --- | --- | --- |
| `net/http`, HTTP/2 as it comes | 169 | 108 | |
| The same with our settings and joined writes | 157 | 111 | **It is kept.** |
| `net/http`, HTTP/1.1 | 239 | 84 | A request that waits holds a connection. A dead host makes tens of thousands wait, and a controller allows 2,048. |
| `fasthttp`, HTTP/1.1 | 2,002 | 59 | That too. It has no HTTP/2, and no `http.Handler` for the router and WebSockets. |
| Our own HTTP/2, on the library's framer | 101 | 72 | See below. |

The first column of HTTP/1.1 probably includes handshakes, since its client opens a connection for each request that finds none free. We did not count them.
Every server costs more at the lower rate, where each request wakes threads that sleep.

Our server had twice been rejected, because it met no goal that the library missed. We built it a third time, since the controllers' CPU now limits a region, and only it can refuse a request before that has a goroutine.
It ran in full regions. **It went again, because the API is to face the public,** and 1,100 lines that hostile clients reach need more upkeep than this project can give them. [http2.patch](http2.patch) brings it back on da9c4798.

It differs from the earlier ones in these ways, which were not timed apart:

- A handler ends its own answer, so a large one needs no second write, and stays charged until the client has had room for it.
- The headers of an answer are not compressed, and no write sets a deadline. A timer that each connection already had finds one that has stalled.
- A handler yields before it sends only if others on its connection are running.
- It refuses a flood's requests on the connection's own goroutine, straight from their headers. [With it, `flood-reads` did not collapse](budget.md#floods-of-reads), until a change of intake that the patch also has.

**A wrong guess:** that a refusal needs no charge. A client with no window then held a goroutine for each of its refusals, and another tenant could not connect. The test of seven excesses found it, which shows what such a server risks.

## What is kept

TLS records are always as large as they may be, since each is a system call. A read of a socket no longer tells the scheduler.
A page of VMs unpacks each into one record, borrows its list, and reads the clock once, where each VM was a system call. Ids and networks take one allocation each. A page remembers the names of its groups.

## Results

`BenchmarkRequestCost`, in µs of a controller's time, with 8 threads on an idle machine of 32 cores:

| | `/healthz` | a refused write | a change | a VM | a group | 20 VMs | 20 groups |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 224 | 286 | 353 | 284 | 302 | 579 | 991 |
| our server and the views | 151 | 182 | 333 | 221 | 250 | 388 | 650 |
| the same, in a second sitting | 161 | 192 | 361 | 225 | 234 | 387 | 696 |
| **the library's server and the views,** in that sitting | 219 | 277 | 409 | 279 | 309 | 571 | 927 |

Each row is one run. Other work changed a write's way through the log between the sittings, so compare a change only within one. With the library's server, the gains are within the noise at these rates.

With our server, a region's requests went from 47 core-seconds in 30 s to 28, 33 and 31 in three controllers. The runs were on different machines, and the later profile includes a burst of changes.
Of the first's, the server went from 21 to 8, which is 0.4 of its 3.7 cores, and is now given back. The views went from 9.1 to 6.7. What is left of those is mostly misses of the cache: a VM's state needs its host's record and last word.

**The goal of halving a request's cost is missed.** The library's server alone is nearly half of it, and we found no setting that makes it cheaper.

## What a read waits for

A replica has one batch of reads in flight. The leader confirms it with a round among the voters, and answers with its commit index. The replica then applies that far, and waits until [most voters have the same results](repeated-results.md).
These are mean ms, from traces of 8 s of four followers in the region, at cab9fe83. A round trip took 3.3 ms. The second and the fourth lost 17% of their time to neighbours.

| follower | | for its batch to leave | for the leader's answer | for its own applier | for the others' results |
| --- | --- | --- | --- | --- | --- |
| 1 | a typical read | 7 | 12 | 1 | 4 |
| | the slowest 1% | 7 | 15 | 0 | 161 |
| 2 | a typical read | 9 | 19 | 6 | 6 |
| | the slowest 1% | 12 | 21 | 227 | 3 |
| 3 | a typical read | 7 | 13 | 2 | 1 |
| | the slowest 1% | 8 | 17 | 0 | 165 |
| 4 | a typical read | 7 | 14 | 20 | 2 |
| | the slowest 1% | 11 | 22 | 135 | 50 |

**The slowest reads wait for an applier that has fallen behind,** their own or another voter's, and not for anything in the API. Each controller's collections took about 5% of the time. No p99 of 25 ms is possible until an applier never lags by that much.

Two changes were weighed, and not built:

| | would gain | why not |
| --- | --- | --- |
| The follower asks the other voters itself, beside the leader. | Half of the first two columns, so about 10 ms of a typical read | It does nothing for the p99. The round must stay, for a follower that reaches only the leader. |
| The leader answers with what it has applied, since nothing later can have been shown. | The last column, when the leader is the one that lags | A change is answered as enforced straight from the committed command. So each route would have to know whether its answer shows anything that is pending. Writes would still wait for that leader. |
