# A JSON export could not be applied, and one untrusted endpoint stopped failover

[Bug 70](../../bug-numbers.md). Found by a model tester of the clients.

**How it showed.** An export whose descriptions had many colons and commas was refused as too large. With another cluster at the first of three addresses, every command failed.
The bug's third part, an `apply` that member edits kept overtaking, went with `Change.IgnoreMembers`.

**Cause.** The limit on marks counted those inside strings. The client took a bad certificate as the call's answer.

**Fix.** In JSON only marks outside strings count. An untrusted endpoint is passed over like one that is down, and the call fails as `untrusted` once all are.

**Tests.** `TestSignsInsideJSONStringsAreNotMarks`, `TestAnUntrustedEndpointIsPassedOver`.

**Cost.** With a wrong CA and one controller down, the error comes only after `RetryFor`.
