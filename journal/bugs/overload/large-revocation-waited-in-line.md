# A large revocation waited in line behind neighbours' policy files

Model testers of the core and of the clients found it. It came with the turns of [bug 75](neighbour-delays-revocation.md), and was never released.

**How it showed.** Beside 20 neighbours that replaced their policies, the quarantine of a tenant with 4,200 rules bit after 3 s. Beside 40, an idle tenant's `apply` that only dropped rules got 429, and its flow went on.
Four tenants that applied through a follower with syncs of 500 ms delayed a quarantine at the sound leader by 3 s.

| cause | fix |
| --- | --- |
| A change that only takes access away passed only its own tenant's others. | It passes every tenant's. After two such turns comes one of the other kind, or any tenant could shut those out. |
| A list of rules or groups counted as a grant unless it was empty. | It is compared with the present one. |
| Any wait of 3 s ended in 429. | Only the wait through a tenant's own turns does, and not that of a retry in doubt. |
| A turn lasted until the controller that took the change had applied it, and as long again. | That of a controller which another would outpace ends after 200 ms. |

On five shared cores the six quarantines then bit within 156 ms, and the three applies were confirmed in 0.1 to 0.9 s. Beside the slow follower, quarantines bit within 128 ms.

**Tests.** `TestUrgentChangesGoFirstButShutNoOthersOut`, `TestOnlyItsOwnTenantCostsAChangeItsTurn`, `TestOnlyLargeChangesWaitForATurn`, `TestASlowControllerDoesNotSetThePace`.

**Cost.** A large change waits behind other tenants' for as long as its client does, and holds its memory meanwhile. A controller has room for about 11 files of 19,800 rules: of 40 sent at once to three, 7 got 429.

**What is left.** A large change that also adds something, even a narrower rule, waits for a turn of each tenant that has waited longer. Were it urgent, any file could be made so.
Large revocations of many tenants still take turns with each other, for 3 s at most. A controller that is only far away still lengthens its turns by its round trips.
