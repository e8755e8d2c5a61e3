# No witnesses in a hold, after their restarts, or once a rack is lost

Bug 50. Found by model testers of the operator's tools, of a recorded load and of leases. The restarts were known.

**How it showed.** An outage darkened every host during the hold after a restore or an upgrade, or once three witnesses' agents had restarted. Losing a rack that had kept three seats stopped barriers for good.

**Cause.** No panel was named during a hold, in which no floor moves. A witness knew the fences only in memory. A panel was bettered only if it would span more racks.

**Fix.**

- Panels are named and mended during a hold. Once every host with a lease knows the newest, a change with no seats retires the one before, and moves no floor.
- A panel changes whenever its seats could be spread more evenly.
- A witness keeps its roster of sessions in `agent.json`, under a random name that the filter's memo holds. It clears that name before it takes any change to the roster, or its own revocation.
  The next agent resumes if the names match and the host's lease still runs, which rules out a seat that is off. So no acknowledgement waits for the disk, and a late, old or lost file only keeps a witness from vouching.
  The lease model had this first, and catches three ways to get it wrong.

**Tests.** `TestAPanelIsNamedAndMendedDuringAHold`, `TestNoRackKeepsMoreSeatsThanItMust`, `TestWitnessesVouchThroughTheirAgentsRestarts`, `TestAWitnessDoesNotResumeFromAnOldRoster` and two mutants.
The simulation's seeds no longer excuse a host for witnesses whose agents have restarted one after another.

**Cost.** A witness writes about 20 bytes for each host, up to four times a second while hosts join or are fenced. A hold has a panel only once all controllers are upgraded.

**What is left.** An agent that is killed within about a quarter second of a join or a fence, or cannot write its disk, does not resume.
With two racks, one has three seats. Four seats would survive either rack, but an outage would then bear the loss of one witness and not two.
