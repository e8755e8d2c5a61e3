# Details of the API

These add to [the reference](../../docs/reference/reference.md).

## Idempotency keys

A key lasts for at least three minutes, at up to 27,000 keyed writes a second, and at least until the cluster has had 400,000 more such writes. After that, the tenant that has most keys loses them first. At 20,000 writes a second, keys hold [about 750 MB](../decisions/apply-cost.md#memory-over-half-an-hour) of each controller's heap.
A key that came without a date (see below) is kept for 24 hours. There is room for 1,500,000 such keys. A tenant can take a third of the free room, or 100 keys if that is more, and the operators can take 400,000. Past that, such a write gets 428 and needs a date.
Long stored answers share 32 MiB in the same way. If a successful write's answer has been dropped, a retry gets `already_applied`. A read-only token's keys are ignored.
A token that is limited to groups, and repeats a kind of request that it may not make, gets only `already_applied` or the refusal's code.

A key's *date* is the header `Palisade-Version`.

## The Go client under overload

It retries a 429 for up to `RetryFor`, unless `NoRetryOverloaded` is set. While a token's retries are refused too, it sends only 20 of them a second.
Revocations travel on connections of their own, unless you give it an `HTTPClient`.
Of the calls that an outage has held back, revocations go first. The other calls wait until those are answered, for `AttemptTimeout` (2.5 s) at most.

- A 429 may have `Palisade-Hold-Ms`, which says for how long the tenant's writes of the same kind (revocations, or others) would be refused too. With `Palisade-Hold-All`, it covers both kinds. The Go client fails such writes without sending them, except for quarantines, retries in doubt, and writes that replace a list of rules, blocks or groups.
- Answers of a controller that is over 50 ms behind the leader carry `Palisade-Lag-Ms`, which says by how much. The Go client then uses the others, but never leaves out half of those that it knows.
- The Go client keeps to the pace for 2 s after it last heard it. A call waits up to 40 ms for its place, and otherwise gets `overloaded` without being sent.

## What clients share

Each bound is for one controller. Where the share is *thirds*, a single token can take a third of the bound and a single tenant half, and each further token or tenant gets part of what is left.
Clients with no token count as one tenant. Past its share, a request gets `overloaded`.

| resource | bound | deadline | share |
|---|---|---|---|
| memory for requests and answers | 480 MiB, charged before use | headers 10 s; body 30 s; answer 10 s, plus 1 s per 256 KiB | thirds |
| connections | API 2,048, hosts 16,384, peers 512; at most a quarter, a half and an eighth of the descriptors | idle API 2 min | the tenant or address with most loses its oldest |
| turns for reads; history; policy files; [long reads](#turns) | 4, and up to 16 reads that need not wait; 2; 2; 2 | [1.5 s behind its own tenant](#turns) | in rounds |
| time, while it is short | [a budget](../../docs/design/admission.md#the-budget) for each tenant | | equal, and at most a quarter of the cores |
| turns to read 2 KiB or more from a connection | 8 for each core | none | in rounds; connections that have shown no token count as one tenant |
| the log | cut at each snapshot; malformed writes stay out | 2 s | [by cost](../../docs/reference/reference.md#overload) |
| the state | quotas | | each tenant's own |
| [history](../../docs/tenants/history.md) | 16 GiB | 2 s a query | a tenant with over half loses its own first |
| a host's probes, console logs and counters | 32 calls | 8 s | thirds |
| [serial consoles](../../docs/tenants/rescue.md) | 384 sessions, and one for each VM | 1 min for a viewer that takes nothing | thirds |
| a host's [flow records](../../docs/guarantees.md#flows) | for each VM | | each VM's own |

See [the trials](../decisions/budget.md) for what one tenant's flood costs the others.

### Turns

Turns go round the tenants that wait, and then round a tenant's tokens. The last free turn is kept for a tenant that has none. A request gets 429 once it has waited 1.5 s behind its own tenant's requests.
Time behind other tenants does not count, and only the client's timeout ends it. A connection is charged to the first tenant that used it, and until then to its source address.

A plain read needs no turn while few others are running. Long reads have turns of their own, so that plain ones do not wait for them. A check, preview or plan is long if it has over 8 edits, or goes through over 1,000 rules or VMs.
So are `order=natural`, an export, and `explain` during a rollout, if they go through over 5,000 of the tenant's objects.

Callers of `status` share one check, which begins after they ask and within 200 ms.
