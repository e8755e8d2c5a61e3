# One tenant's large answers used up its neighbours' queries

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** Sixty connections fetched 4,000 records each, and another tenant's queries were dropped as `query_limit`.

**Cause.** An answer was charged afterwards, with no bound, to the ration that all share.

**Fix.** A charge stops at the asker's share. The rest comes out of its own next shares.

**Tests.** `TestWorkThatTurnsOutLargeCostsOnlyItsAsker`.

**Cost.** Such a VM may be muted for several seconds.
