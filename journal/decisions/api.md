# The API and its client

## A slow rollout must not look like a dead controller

A revocation may rightly take 7 s, and a frozen controller never answers. One long request cannot tell them apart: a
client's timeout is either too short for the first or too long for the second. So the client waits in holds of 1 s. The
controller answers each with the committed change and its progress, and the client asks again by version, on any
controller. A working controller is then never silent for over 2 s (its wait for a quorum), and 2.5 s of silence means
"try the next". The same answers feed the progress line, so there is no streaming protocol.

The bench showed changes taking 3.5 to 4.6 s while the leader was paused or cut off, though a new one served within about 1 s. The
2.5 s timeout was blamed, but it was only part: each new hold went to the next controller in turn, so a change that had already waited
one or two holds was then led to the frozen one. A wait now stays with the controller that last answered. With 40 hosts, 100 changes a
second and four leader faults, one run each on a heavily loaded machine, p99 fell from 3,605 to 2,576 ms and p99.9 from 4,603 to 2,622 ms; the slowest took
4,634 and 3,033 ms. The timeout is unchanged: under 2 s it would abandon controllers that are rightly waiting out an election.

Holds after the first are 2 s and then 4 s. Behind a dead host a large tenant has thousands of changes waiting, and each request costs a
linearizable read and a scan of the tenant's hosts; a wait of 6.5 s now takes three requests, not seven. The price is that a controller
which freezes during a long wait is noticed after up to 5.5 s. A caller that shows progress still asks every 200 ms.

A timed-out wait is a 504 with the change inside, not a 202. A script that checks only for success must not take
"committed" for "enforced". The cost is that a blind retry with no idempotency key can create a second VM; the message
says not to send it again.

Since slow changes leave their request before they are enforced, timing the requests would have left exactly those out
of the time-to-enforced histogram. A goroutine goes on timing each one.

## Tokens without a read

A linearizable read before each write would add a round of the log to it. Instead the token is looked up in the
replica's own copy, and the state machine checks it again when the command applies. Only a miss pays for a read, so a
token made a moment ago elsewhere still works. `/metrics`, `/v1/latency`, and `/v1/status` without a quorum trust the
local copy: they are needed most when no read is possible.

Before the cluster's first command applies, no token is known, and `/v1/status` was once seen to answer 401 to the operator's during
a start. A script gives up on that. The answer is now 503 until there is an epoch.

Only a token's hash is stored, so the retry of a create whose answer was lost cannot give the secret back. Deriving
the secret from the idempotency key would let a reused key revive a revoked token. So the client makes the secret
and sends its hash. A caller that lets the controller make it gets, on a replay, a conflict that names the token to revoke.

## Only the log answers a key

The audit found a refused write that applied later ([the state machine's side](state-machine.md#a-key-remembers-refusals-too)). Reading the
handlers for the same kind of fault found answers that never reached the log: an unknown host or tenant name, a host too alive to declare
off, a stale `If-Match` on a policy file, and, not a refusal at all, an apply with nothing to change, whose older attempt could undo whatever
came next. Each now commits a small `Settle` command before it answers. This is done once, around every route, and a write that succeeds pays
nothing for it. A request that cannot be parsed needs none, as all its attempts fail alike.

A request is identified by a hash of its method, path, `If-Match` and body. It used to be a hash of the command, but a policy file or a quota
patch compiles to another command once the state has moved, and the retry was told that it had reused its key.

For `window_full` there were three choices. Leaving the key open lets an older attempt apply after the caller gives up. Deriving a chain of
keys lets a second run go on from a refusal that the first reported. So the refusal is final, and the client draws a new key only if the
key was its own.

## HTTP/2, one connection

All figures are from `BenchmarkWrites` (three controllers, five hosts) on a busy 32-core machine; p50/p99 in ms.

| changes a second | HTTP/2, one connection | the alternative |
| --- | --- | --- |
| 8,000 | 11/20, 1,070 µs of CPU a change | HTTP/1.1: 13/872, 970 µs |
| 20,000 | 555/951 and 129/398 | eight connections (commit a580c34): 1,155/2,910 and 510/1,095, with refusals |

HTTP/1.1 needs a connection for each waiting request, so a hiccup becomes a storm of handshakes; that is the likely
source of its tail. I expected one connection to be a bottleneck, as one goroutine serves it at each end. Eight were
slower both times, and were removed.

The CPU figure is for all that three controllers do, and is 570 µs at 20,000 a second. In a profile at that rate the
request's own goroutine took about 200 µs, of which decoding JSON was 43 (half of that growing the new goroutine's
stack) and the handler proper 70; the connection's goroutine took 50 more. **The aim of 100 µs a change is missed**,
though the machine's load inflates these figures. The cost is spread over net/http, huma and JSON with no one hot spot.
huma's schema check is off, since it decodes each body twice and would refuse `TCP` or a port given as a number. Its
per-request read deadlines and two turns at the state's lock were removed after that profile; the gain was within the noise.

## Reads at full size

`BenchmarkKestrelReads`: 4,000 hosts, 9,000 tenants, 120,000 VMs, a group of 20,000; over HTTPS on four cores. The log
and the hosts are played, so add one linearizable read or commit, and for `status` the real survey of leases.

| | ms |
| --- | --- |
| `explain`; `status`; `/metrics` | 0.4; 1.1; 2.4 |
| a page of 1,000 hosts, tenants, VMs, members, groups | 3.3, 3.8, 6.8, 6.5, 11.7 |
| `apply` that changes 100 of 6,100 rules; `export` | 51; 63 |

A filter that matched nothing scanned 24,000 VMs in 27 ms, under the lock that every change needs. A page now scans
1,000 at most (1.9 ms) and may come back empty with a cursor.

## Apply

The controller works out the edits from a read, and commits them on condition that the policy has not changed since;
if it has, it starts over. Without the condition two applies could leave a mix of two files. A file that already
matches succeeds whatever `If-Match` says, since that is what the retry of a successful apply looks like.

## Faults found

- A follower's `status` said "healthy" with a controller dead, because only the leader knew of its peers. A rolling
  restart that trusted it lost its quorum. It now asks every member.
- A create on a slow host was reported as failed when the host was merely fenced, and then ran. A fault workload found it.
- A wait for a drain by version alone, and an apply whose file matched only by changes still rolling out, said
  "enforced" too early. Both were found by reading.
- I took a refusal to settle all earlier attempts. It does not: a frozen controller may wake and propose its copy, and a
  refusal leaves no receipt. Such an error is now marked as in doubt.
- Just after a cluster's start, the first token got a 401 instead of a 503.
- `ingress 22 from web` was read as IP protocol 22, and `0.0.0.0` as one address. Both are now refused with the likely meaning.
- JSON is not quite YAML: the library refused `\/`, which some writers put in every CIDR, and the surrogate pairs that
  Python writes for emoji.

## A field given twice

`encoding/json` takes the last of two `"cidr"` fields, and also matches `"Ports"` to `"ports"`, so a body put together by a script could open
more than its first lines say. It has no option to refuse that. A scan of our own would have to know which objects are maps, where
`Env` and `env` are two labels. Bodies are now decoded by `go-json-experiment/json`, the module form of `encoding/json/v2`, which knows. Its
options keep the old spellings: any case, but `peergroup` is not `peer_group`. An error's `field` is now the whole path, such as `edits[1].add_member.vm`.

## What a write costs

At 20,000 changes a second a controller spends about 160 µs on the average request outside the log, with over a third refused. Half is
`net/http`'s HTTP/2 outside our handler, and the rest is spread thinly.

- Waiters are kept in order of version, and only those that the tenant's floor has reached are tested. Before, each of a tenant's commands tested all of them.
- A submission reads the replica's version from an atomic, which leaves two takes of the state's lock for a request.
- Decoding a rule's ports with a second decoder doubled the request's stack.

The last two, with a shorter loop in the throttle, took three controllers at 10,000 changes a second (100 hosts, 8 cores) from 3.40 and 3.30 cores to 3.32 and 3.25, in alternate runs: 2%.
HTTP/2's write scheduler scans every open stream of a connection, which is 7% of a request's cost in overload. The only way to replace it is deprecated, so it stays.

## The same change by each way of asking

`go test ./internal/controller/api -run xxx -bench OneChange -benchtime 200x` revokes one rule at a time on three controllers and six hosts, until it is enforced. The ways take turns.
Medians in ms, on a 32-core EPYC at a load of 41 to 87, so compare within a column.

| | before f0999ec | with it | 002a340, two runs |
| --- | --- | --- | --- |
| HTTP, on an open connection | 5.0 | 6.0 | 7.0, 7.1 |
| the Go client | 5.2 | 6.1 | 6.8, 7.0 |
| HTTP, on a new connection | 7.5 | 8.7 | 10.5, 10.6 |
| a new Go client | 12.2 | 10.1 | 11.8, 12.4 |
| the CLI, from its start to its exit | 32.6 | 32.7 | 39.2, 42.3 |
| `palisade --version` | 15.3 | 16.3 | 19.0, 19.7 |

The Go client adds nothing. A new one, which every command is, added 4.7 ms to a new connection. It dates its first write 0, and that is outdated once its tenant has 16 keys.
The refusal took a commit, and the second attempt went to the next controller, which took another handshake. Now any controller refuses from its own state, and the client stays there, which leaves 1.3 to 1.8 ms.

Letting 0 pass until a key has really been forgotten would save that round trip in a quiet cluster. But a refusal in an old log would then replay as a success.

Half of the CLI's time is the start of one 43 MB program: 1,500 page faults and 248 packages' initialisation, with no hot spot. A second, smaller program would be quicker; nobody at a terminal would notice, so it was not built.
