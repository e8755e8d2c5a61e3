# No witnesses in a hold, after their restarts, or once a rack is lost

[Bug 50](../../bug-numbers.md). Found by model testers of the operator's tools, of a recorded load and of leases. The restarts were known.

**How it showed.** An outage darkened every host during the hold after a restore or an upgrade, or once three witnesses' agents had restarted. Losing a rack that had kept three seats stopped barriers for good.

**Cause.** No panel was named during a hold, in which no floor moves. A witness knew the fences only in memory. A panel was bettered only if it would span more racks.

**Fix.**

- Panels are named and mended during a hold. Once every host with a lease knows the newest, a change with no seats retires the one before, and moves no floor.
- A panel changes whenever its seats could be spread more evenly.
- A witness keeps its roster of sessions in `agent.json`, under a random name that the filter's memo holds. The memo takes each change to the roster before the filter does, and keeps the last 128. A reset or a revocation clears it.
  (At first any change cleared it, so an agent that was killed just after a join did not resume.) The next agent resumes if the names match, the memo has all that the file lacks, and the host's lease still runs, which rules out a seat that is off. So no acknowledgement waits for the disk, and a lost or much older file only keeps a witness from vouching.
  The lease model had this first, and catches three ways to get it wrong.

**Tests.** `TestAPanelIsNamedAndMendedDuringAHold`, `TestNoRackKeepsMoreSeatsThanItMust`, `TestWitnessesVouchThroughTheirAgentsRestarts`, `TestAWitnessDoesNotResumeFromAnOldRoster`, `TestWitnessesThatAreKilledJustAfterAJoinResume`, `TestAWitnessResumesOnlyIfTheMemoHasAllThatItsFileLacks` and two mutants.
The simulation's seeds no longer excuse a host for witnesses whose agents have restarted one after another.

**Cost.** A witness writes about 20 bytes for each host, up to four times a second while hosts join or are fenced. A hold has a panel only once all controllers are upgraded.

**What is left.** An agent does not resume if it is killed within about a quarter second of its first seat or of a reset, or if its file is over 128 joins and fences behind.

One whose `agent.json` is lost cannot resume either. That is what seeds 7108095 and 7109054 met at d6dcc88: the simulation erased the file at three kills in ten, and still counted the witness as healthy.
In both, such witnesses and ones with other faults were three of five. Asking the other witnesses for a roster would bear that, and is not built.

**Two racks.** No rule of quorums keeps both promises. If barriers are to go on without rack A, B's witnesses alone must be able to acknowledge a fence, so A's alone must be unable to extend a lease.
A lost rack looks just like one that is cut off and running. The same holds the other way round, so every vouch would need both racks, and an outage of the controllers with either rack down would darken every host.
That is the likeliest outage of all, since one of two racks has most controllers. Four seats, two in each, are that rule: an outage would also bear the loss of only one witness.
With five seats, losing the rack that has three stops barriers until they are declared off, and confirms nothing wrongly. `TestKnownLosingOneOfTwoRacksStopsBarriers` shows it. Three racks avoid the choice.
