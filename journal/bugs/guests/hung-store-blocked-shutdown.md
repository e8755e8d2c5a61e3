# A store that hung kept its host from shutting down

Found by a model tester of the operator's tools, with a frozen store.

**How it showed.** `agent stop-guests` ran past its five minutes, and its unit had no limit. So the reboot that was to mend the store would have waited for it.

**Cause.** The command writes marks in the store, and no signal ends such a write.

**Fix.** The unit's limit is 330 s. By its manual, systemd applies that anew to each signal that it then sends, and goes on without the process. That was not tried.

**Cost.** None.

**Test.** `TestTheGuestsUnitOutwaitsItsCommandButNotAHungStore`.
