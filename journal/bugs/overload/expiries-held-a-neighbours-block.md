# One tenant's expiries held a neighbour's block

Found by a model tester of sizes, with the case `expiries-hold-neighbours-block`.

**How it showed.** The rules of 9,998 groups ended together, and another tenant's block stayed 4 s too long. Five such tenants kept it for 25 s.

**Cause.** Rules ended in one queue for the cluster, 100 groups to a command whatever their size. No block was lifted while any tenant's earlier rule was in that queue.

**Fix.** Deadlines are indexed by tenant. The leader names the groups in its command, which takes on the work of about 4,000 edits, shared evenly between the tenants that have any due. A block waits only for its own tenant's rules.
An old log's command names no groups, and means what it did.

Sending each expiry through the scheduler was rejected on paper. The scheduler refuses a tenant that is over its share, and an expiry must not be refused.

**Cost.** A new field in the command, and three indexes of deadlines more. At most about 100,000 rules are logged as ended in a second. Hosts do not wait for that.

**Tests.** `TestOtherTenantsExpiriesKeepNoBlock` and `TestExpiriesAreBoundedAndTakeTurns`.
