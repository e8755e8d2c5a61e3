# One tenant's floating addresses held up every revocation on their host

A regression from [the fix of bug 23](connection-outlived-detach.md), never released. Found by a model tester of the core.

**How it showed.** A tenant moved five addresses between its large VMs. Another's revocation, committed just after, took 300 ms there. With 100 addresses the host lost its lease.

**Cause.** Each detachment visited every place of its VM's room twice, within the update.

**Fix.** A room counts its detachments, and a record under a floating address has the count that it began with, in bits that were zero. It lives only while the two agree, so a detachment is one addition, and the places are free at once.

**Tests.** `TestADetachmentVisitsNoRecord`. `ADetachedAddressComesBackWithNoFlows` holds as before.

**Cost.** One more test of each record that a packet finds. The count has 22 bits: an ended connection could come back if its VM had exactly 4,194,304 detachments within 5 days, and then the same address.
