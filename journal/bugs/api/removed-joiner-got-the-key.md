# A controller that was removed while it joined got the authority's key

Found by a model's test of 0.4.0 as an operator, in the case `removed-joiner-gets-ca-key`.

**How it showed.** A join waited for a dead host. The operator revoked its token and removed the controller, and both were confirmed. Seconds later the machine had `ca.key`, and once started it voted.

**Cause.** Nothing was checked after the wait, and a retry was given its first answer. The removal found no member, so the id never entered the list of removed ones.

**Fix.** Both kinds of join read the token and the machine's record again, with a quorum, just before they hand out a key or a certificate. A removal lists the id as removed even if it is no member yet. The second reading alone would leave a race, since the members and the records change in separate steps.

**Cost.** One or two reads for each join.

**Tests.** `TestAControllerWhoseJoinIsCalledOffGetsNoKey`, `TestAHostWhoseJoinIsCalledOffGetsNoCertificate`.
