# Groups' names failed under the documented rate

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** Of 960 groups, looked up at 50 a second, four in five gave `SERVFAIL` after the first 750.

**Cause.** Each group took a look at the whole tenant, which an undocumented debt rationed. Past it, a list that lacked members could be given too.

**Fix.** One look lists all of a tenant's groups, and that roll follows the updates. The debt and the stored samples are gone.

**Tests.** `TestOneListingServesAllOfATenantsGroups`.

**Cost.** 4 to 8 bytes for each membership of a tenant, on each host where it asks for a group.
