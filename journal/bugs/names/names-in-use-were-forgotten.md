# A killed agent, or a shed, forgot names in use

The audit found the first before release 0.4.0, and was changed to excuse it. A model tester found the second.

**How it showed.** They gave `SERVFAIL` through the next outage, while traffic passed.

**Cause.** Names were saved every 2 s. A shed looked like the tenant's departure.

**Fix.** A name is appended to the file before its first answer. A tenant's names stay for as long as the host holds or is loading it.

**Tests.** `TestANameIsSavedBeforeItsFirstAnswer` and `TestNamesOutlastAShedAndALoadThatHidesNoRename`. The audit no longer excuses those 2 s.

**Cost.** A first answer waits for a write that is not synced, for at most 500 ms. A disk that takes no write still loses the name at the agent's death.
