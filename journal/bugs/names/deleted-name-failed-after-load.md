# After a load, a deleted VM's name gave SERVFAIL in an outage

Found by a model tester's case `deleted-name-fails-after-shed`.

**How it showed.** A host shed a tenant on a slow link and loaded it again. In a later outage, a name that had given `NXDOMAIN` gave `SERVFAIL`.

**Cause.** A load may hide a creation, so it puts such names in doubt. [Nothing asked for them again](deleted-name-failed-in-outage.md), lest they hold up live names.

**Fix.** They wait in a second queue, which is served when the first is empty.

**Cost.** A load costs a question for each such name, and another if an edit overtakes the answer. These stay within the tenant's rate, and leave half of its burst to its VMs.

**Test.** `TestAfterALoadDeletedNamesAreAskedForLast`.
