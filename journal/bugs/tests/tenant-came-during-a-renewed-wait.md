# The checker missed a wait that an election had begun again

**How it showed.** Three of 40,000 seeds from 30,000,000 broke Bounded wait by 0.3 to 0.6 s: 30006458, 30026172 and 30027128.

**Cause.** In each, a host lost its filter and joined again. The leader changed before the old session's lease was over, so the wait for it began again. A tenant then got a VM on that host, and its changes waited until the old session was lost.
The promise allows that: the host has the tenant, and the wait counts from the election. The leader must wait, since a machine that still runs on the old lease could load the tenant.
The checker allowed this wait too, but only for a tenant that was on the host within one wait of the fault. The product is unchanged.

**Fix.** A tenant that comes later gets the same deadline as one that was there, and only for changes during its stay. `TestBoundedWait` holds that to the millisecond. It allows nothing for a change before the tenant came, or if the old lease was over by the election.
All three seeds pass on their own commit with only this change of the checker.
