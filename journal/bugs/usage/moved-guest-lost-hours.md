# A guest that moved as an outage began lost its hours

**Found by** a test of [billing through an outage](outage-lost-hours.md) on the real programs. The controller lost power just after a live move had begun. The hosts finished the move, the guest ran for all of 59 s, and 19 s were billed, with no warning.

**Cause.** A host recorded only the VMs that it was assigned. The source had given the guest up, and the target is assigned it only once the log has the switch.

**Fix.** The target also records a guest that a live move has brought, from the moment that it runs there. A second counts once, whichever hosts tell of it.

**Test.** `TestAGuestThatHasArrivedIsBilledBeforeTheLogKnows`.

**Cost.** One more lookup for each guest, each time that the agent lists them.
