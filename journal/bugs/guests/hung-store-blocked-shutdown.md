# A store that hung kept its host from shutting down

Found by a model tester of the operator's tools, with a frozen store. It stayed partly open, as `hung-store-blocks-shutdown`, until [the marks left the store](../../decisions/renewal.md#the-hosts-shutdown).

**How it showed.** `agent stop-guests` ran past its five minutes, and its unit had no limit. So the reboot that was to mend the store would have waited for it.

**Cause.** The command writes marks in the store, and no signal ends such a write.

**Fix.** The unit's limit is 330 s. By its manual, systemd applies that anew to each signal that it then sends, and goes on without the process. That was not tried.

**What remains.** The command itself still hangs until the store answers, and has by then asked no guest to shut down. Without systemd, nothing bounds it.
The cause is that of [the trapped agent](../disks/hung-store-trapped-agent.md), in another program, so a fix of the agent would not mend it. A timer in the command would not help, since a process cannot end while a thread is in that write.
A child would have to write the marks and raise the generations. That was not built: a guest whose disk hangs cannot shut down in order anyway.

**Tests.** `TestTheGuestsUnitOutwaitsItsCommandButNotAHungStore`. `TestKnownAHostsShutdownItselfWritesToAStoreThatMayHang` shows the first write that remains.
