# What a request costs

This supersedes what [write-path.md](write-path.md) says of HTTP.

## The problem

A request cost a controller about 255 µs, against a roofline of 25: one read and one write of a socket, and a little TLS and JSON. At 20,000 changes a second that is five cores.
`BenchmarkRequestCost` now sends one controller each kind of request, 1,000 to 5,000 a second. These are µs of its processor time, on four cores of a busy machine. Each pair of rows is the mean of two alternating runs, so compare only within a pair.

| | `/healthz` | a refused write | a change | a VM | a group | 20 VMs | 20 groups |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 216 | 237 | 329 | 303 | 283 | 580 | 1,106 |
| ids without `fmt`, and turns without a timer | 199 | 262 | 321 | 266 | 268 | 584 | 1,152 |
| that again | 173 | 225 | 294 | 237 | 237 | 413 | 872 |
| an HTTP/2 server of our own | 116 | 142 | 219 | 155 | 195 | 328 | 714 |

**A request that does nothing costs two thirds of a change,** mostly in waking goroutines and threads. So a refusal cannot be made cheap in the handler, and the small changes there are within the noise.
The client decodes the page of groups in 1,275 µs, down from 1,566, now that it reads the text once. A page of 100 VMs of a large tenant also looked up 1,100; that fix was not timed by itself.

## The collector was the limit

At 20,000 changes a second, HTTP and the handlers were 37% of the controllers' profile, **and the collector 27%.** The memory limit, which keeps a flood within 1 GiB, stayed at 750 MB until 530 MB were live.
Kestrel's 370 MB thus left about 200 MB for garbage, and the requests that queued in an overload took that too. Each collection then slowed the controller, and more queued.

The limit now tells the state from a flood. What is live at a collection during which requests held little is the state's, and earns 3.75 times its size.

`kestrel-peak --real-hosts 500 --sweep 10000,20000 --duration 14s`, on 32 cores, in turn, with three seeds. The machine's own host was busy in the first run of the first two rows.

| | p99 at 10,000, ms | refused at 20,000 | p99 of the rest, ms | cores | largest controller, MB |
| --- | --- | --- | --- | --- | --- |
| the old limit | 252, 124, 108 | 74%, 65%, 56% | 4,430, 3,659, 3,215 | 12.0, 12.6, 12.8 | 930, 826, 843 |
| **the new limit** (48e8f6f7) | 180, 76, 152 | 21%, 2.7%, 4.6% | 1,879, 687, 922 | 10.6, 11.5, 11.7 | 1,385, 1,472, 1,510 |
| and our own HTTP/2 server | 82, 58, 181 | 2.2%, 2.2%, 3.2% | 625, 526, 728 | 11.1, 11.3, 11.2 | 1,402, 1,571, 1,398 |

None of these runs passed: the first of each row was inconclusive, and the others broke Bounded wait. They compare designs, and are no figures of the product. The driver took 3.2 cores, and in the quiet runs sent 25 to 205 ms late at p99.

The price is 650 MB for each controller at Kestrel's size. The first version also took unfinished headers, for which nobody is charged, for the state. Connections now count as held memory,
so a controller that has over 500 of them open for all its life keeps the old limit.

## An HTTP/2 server of our own was built, and rejected

It is in the commit "Serve HTTP/2 with two goroutines to a request", which the next one reverts. It keeps package `http2`'s framer, sends each answer from its handler's goroutine, and uses those goroutines again.
It saves a quarter to a third of a small request, but only 2 to 4% of a loaded cluster's cores and a fifth of the p99 in overload. Its 600 lines would face hostile clients, and lack trailers, `100-continue` and any tests of abuse.

It got a second look once the bench made 25,000 reads a second, since the library's server was then a quarter of a controller's profile. Commit 0451ed0b is that version, with 1,000 lines and tests of abuse.
Answers that are ready together share one write. It passed 137 of h2spec's 145 cases: it ignores frames on closed streams, and priorities.
These are three alternating runs of Kestrel's fleet with 500 real hosts, on 32 cores, with 5 or 6 s for each row. The library's first run collapsed under the reads, and is left out from there on. No run passed, since each ended in overload.

| a second | the controllers' cores, with the library | with ours | p99 in ms, with the library | with ours |
| --- | --- | --- | --- | --- |
| 2,000 changes | 7.2, 6.7, 7.0 | 6.8, 6.7, 6.3 | 33, 26, 28 | 44, 25, 27 |
| and 25,000 reads | 11.0, 10.6 | 10.3, 9.8, 9.9 | of a read: 309, 529 | 171, 394, 201 |
| 10,000 changes | 11.7, 11.0 | 11.1, 10.7, 10.9 | 106, 168 | 134, 135, 178 |
| 20,000 changes | 12.3, 11.9 | 11.8, 11.2, 11.6 | refused: 15%, 19% | 13%, 15%, 14% |

**It saved about half a core, and met no goal that the library missed, so it went again.** The driver sent 50 to 160 ms late under the reads, so those times are partly its own.

## Tried, with no gain

- Not yielding after a short read of a connection: a read of a VM took 258 µs, against 253.
- Dropping the server's timers for reads, writes and idleness too: 263 µs.
- Other JSON libraries, on a page of 100 groups with 1,100 rules. goccy/go-json encodes it in 0.11 ms and segmentio/encoding in 0.21, against 0.47, but encoding is 3% of a controller under reads. All three decode it in 2.0 to 2.5 ms, and that is what fills a client.

## Routes at a region's size

We timed about 70 requests and 20 commands on 12,000 hosts, 100,000 tenants and 600,000 VMs. Three controllers and the client shared four busy cores. No agent ran, and the history held only the load's 450,000 versions.

| | before | after | why |
| --- | --- | --- | --- |
| `backup` | 28 and 32 s | 14 to 16 s | A quicker level of deflate, for a file 9% larger. The rest is mostly loading the state, to prove that it can be restored. |
| an operator's search for an id | 398 ms | 1 ms | It is looked up, where every tenant was searched. |
| for a name that nothing has | 627 ms | 161 ms | A tenant costs two seeks. An index of all names would cost every create. |
| `audit`, whole, 43 to 55 MB of text; `vm list` of 100,000; `tenant list` | 5 s; 2.6 s; 1.5 s | no better | These are bound by their output. |
| the digest | 1.8 s | not changed | It reads the whole state. |

Every other request took under 100 ms, but for other searches by name. `status` took 80, a past `explain` 9, and a page of `audit` 18. On 40 hosts the slowest was `backup`, at 190 ms.
Huge pages for the backup's check made it slower, at 21 to 24 s.

### A second pass

We timed 59 commands again on a new seed, in the same way, and 20 on a history of 2.4 million changes. Each includes about 30 ms for the command's start.

| | before | after | why |
| --- | --- | --- | --- |
| `backup` | 16.0 and 15.9 s, with 2.6 GB in the client | 10.3 and 12.0 s, with 1.4 GB | The client checks every record as a load does, and keeps few. The controller compresses beside its encoding, which was not timed by itself. |
| A page of 1,000 entries of the trail, from a sealed file (`BenchmarkABusyDay`, shortened) | 33 and 36 ms | 10 and 12 ms | Each entry opened the file again to find its confirmation. A view now keeps the file, and reads its index whole after 256 parts. |
| An operator's search for `default` | 897 and 640 ms | 35 ms | It stops once it has a full answer of exact matches. |

| not changed | |
| --- | --- |
| `status`; an `explain` or an `owner`, of the present or of half an hour ago | 120 ms; 30 to 50 ms |
| Other searches by name, over all tenants | 210 to 640 ms |
| `host list`, and for the tenant of 100,000 VMs `group list`, `export` and `apply --dry-run` | 420, 320, 250 and 770 ms |
| `tenant list`; the digest; `vm list` of 100,000; `audit` of 43 to 55 MB | 1.7, 2.3, 3.0 and 4.5 s |

With no agent, writes were timed only to their commit, at 50 to 160 ms, and no VM could be placed.
On six hosts, the median of 47 commands was 47 ms. The slowest were `vm probe`, at 570 ms, and the first `vm create`, at 160.

We guessed that the collector made the backup's check slow, since it was half of its CPU. With it off, `backup` took 17 and 18 s in place of 15, likely because on a virtual machine new pages cost more than collections.

## Generated encoders

`internal/lab/jsongen` writes the encoders of a change, a VM, a group and their pages from the client's types. The build fails if such a type gains a field, and a test compares the text with `encoding/json`'s.
By themselves they encode a page of 100 groups with 1,100 rules in 93 and 73 µs, against 777 and 781 (`BenchmarkAPageOfGroups`, on a busy machine).

Requests also share their timers for the quorum's timeout, which were 2.4% of a controller's profile under reads, and a read's stack grows once, where growing was 7%.

These are µs of a controller's time by `BenchmarkRequestCost`, with 8 threads on an idle machine of 32 cores. The first two rows alternated in one sitting, and the last two are from another.

| | `/healthz` | a refused write | a change | a VM | a group | 20 VMs | 20 groups |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 233 | 299 | 421 | 309 | 331 | 628 | 1,141 |
| with those changes and [the meter](../decisions/budget.md) | 241 | 331 | 468 | 344 | 355 | 643 | 1,106 |
| the same, on the state in pages | 219, 225 | 295, 294 | 404, 396 | 297, 297 | 302, 318 | 574, 624 | 937, 1,095 |

**At these rates the gains are within the noise.** The client's own cost, which had not changed, also differed by up to 18% between the first two rows. A read of one object is within 100 µs of the empty handler, as it nearly was before. A change is 175 µs over it, which includes its commit, its apply and its round to the host.
The empty handler is no cheaper. Its time goes to the library's goroutines and to waking threads, and we found no setting that removes those.
