# Work that a request did not list was free

Found by `TestNoCommandDoesFarMoreWorkThanItIsCharged`, at its first run.

**How it showed.** An ordinary edit runs 1,000 to 3,000 statements. A `count` of 1,000 VMs ran 2.7 million, and the lift of a tenant's quarantine 10 million, and each had the price of one edit. A membership of a large group cost several times its price.

**Cause.** The price went by what a request lists.

**Fix.** It also counts the VMs made, the rules that a quarantine withholds, and those that a membership brings to a host.

**The test.** It builds a rig with the compiler's coverage counters, and adds them up for each command. Time would depend on the machine's load, and allocations miss a walk. It fails if a kind of edit is not tried.

**Left.** A long copy of memory counts as one statement. Edits of disks and rescues are tried only as refusals. Reads, and internal commands other than expiry, are not counted. A tenant's use through other controllers is still counted by its edits alone.

**Later.** The same test found that a tenant's resumption ran 27 million statements on a charge of 4,376 edits, when its ops made the ledger encode the whole table anew. To withhold or give back all rules now counts as one edit for every two rules, and not four.
