# A late answer could have a live name denied

Found by a model tester's reading of [the fix for deleted names](deleted-name-failed-in-outage.md), and reproduced in a unit test. No release had it.

**How it showed.** The first answer for `db` arrived after its VM had been replaced, and a third VM had taken the old address. If no further question succeeded, deleting or renaming that third VM made `db` give `NXDOMAIN`.

**Cause.** A host watches a name by its VM's address, on the assumption that it will hear of that VM's deletion. It had already heard, before it had the name.

**Fix.** An answer that any edit has overtaken is held to the filter. Unless its VM still has the address, it is in doubt, so no op vacates it and it is asked for again.

**Rejected, on paper.** To match a deletion by the VM's id. The encoded op has only the address, and the stale name would still not be asked for again.

**Test.** `TestALateAnswerDoesNotTieANameToItsAddressesNextHolder`.
