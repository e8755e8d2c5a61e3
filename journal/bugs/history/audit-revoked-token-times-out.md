# `audit` by a revoked token's name gets 503 behind large changes

Superseded: [tokens' names are indexed](../../measurements/history-parts.md#tokens-names).

**Found by** a model tester of the clients. **It is open,** with no test, and no fix was tried. 0.3.0 does not look such names up at all.

**How it shows.** After 200 changes that each replace 10,000 rules, `audit --token NAME` for a revoked token fails at every try. By its id it takes 0.1 s.

**Cause.** `actorsNamed` decodes the newest 10,000 entries whatever their size, within the 2 s that a read of the history has.
