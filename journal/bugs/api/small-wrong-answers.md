# Three small wrong answers

Leads with no number. Found by a model tester of the clients.

**How it showed.** `search` missed a tenant whose name looks like an address. `--ttl 6M` meant six minutes. A token limited to groups got 403 for other VMs' counts of drops.

**Cause.** A search for an address looked at nothing else. Units were folded to lower case. The guard of consoles and probes covered counters too.

**Fix.** Search also matches tenants' and hosts' names. A lone capital M is refused as ambiguous. Counters are open to any token of the tenant. Other VMs' consoles stay closed to a limited token, as they were meant to be, since guests print secrets there; the reference now says so.

**Test.** `TestSearchFindsATenantNamedLikeAnAddress`, `TestACapitalMIsNotTakenForMinutes`, and a line in the test of tokens limited to groups.

**Cost.** None.
