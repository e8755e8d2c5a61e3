# Idempotency keys were forgotten in seconds

[Bugs 8 and 42](../../bug-numbers.md), the replayed write of [bug 67](../../bug-numbers.md), and the leads about redirects, cut-short bodies and the digest. Found by model testers of the store, the clients, the libraries and the record of requests.

**How it showed.** A retry re-added a revoked rule, or made a second VM, 9 to 130 s after the first attempt. Behind a redirect, writes became reads and were reported as done, and a key did not tell `keep_children` from a full revocation. A read-only token's refused request took a key that its tenant needed. A policy file put a refusal of 15 MiB into the state, and each reuse of its key copied that.

**Cause.** Keys and answers shared one budget of bytes, of which a tenant or the operators could have half, and the oldest went first. The Go client also gave an attempt in doubt a newer date when told that it was outdated, which undid the guard against forgotten keys.

**Fix.** Each key is kept for the cluster's next 400,000 keyed writes, whatever its answer weighs (`state/receipts.go`). Long answers have a budget of their own, and a success that has lost its answer is repeated as `already_applied`. Room for those, and for older keys, is taken from the tenant that has most. No clock is involved. The client keeps the date of its first attempt in doubt, and gives up, in doubt, if that is outdated. For that to be rare it uses no date over 10 s old, and an attempt dated 0 never runs.

A read-only token's keys are ignored. Messages are cut at 2 KiB. The digest covers the query, but for `wait` and `timeout`. A keyed request whose body is cut short gets 503. The client follows no redirect, and counts a write as unsent only if it never had a connection.

**Test.** `receipts_test.go` in `state`, and `retry_test.go` in `api` and in `client`.

**Cost.** By estimate, up to 80 MiB more in each controller and 50 MiB in a snapshot, which has two new kinds of part. A client that has been idle for 10 s spends one round trip on a date. A retry with no `Palisade-Version` that comes after its key's life still runs again: nothing tells it from a new request.

Rejected: keeping every key for three minutes by the clock. At 20,000 changes a second that is 3.6 million keys, or else refusals of revocations.
