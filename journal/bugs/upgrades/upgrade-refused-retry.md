# Across the upgrade, a retry was refused as another request

*Superseded by [One way to upgrade](../../decisions/one-way-to-upgrade.md).*

Caused by the fix of [bug 8](../../bug-numbers.md), and found by a model tester of that fix.

**How it showed.** A revocation with `keep_children` succeeded on a controller of one release. The same bytes under the same key got `idempotency_key_reused` on one of the other.

**Cause.** The new release put the query into the request's digest, and 0.3.0 does not.

**Fix.** The digest is 0.3.0's again, and the query has its own. Once the upgrade is finished, a receipt keeps both as one number. An earlier receipt is matched by the first alone.

**Test.** `TestAKeyKeepsItsAnswerAcrossTheRevision`.

**Cost.** One field in a command whose request has such a query. A key that was answered before the upgrade finished does not cover the query, as in 0.3.0.
