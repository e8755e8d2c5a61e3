# An advance was judged by a state from before a restore

Found by the simulation's fresh seeds 770006377 and 770009325 on 9538fb6a, and by four like them [before](../../measurements/seeds-0.6.md).

**How it showed.** A controller would have called a change enforced one advance early, which breaks "No false result is shown".

**Cause.** A controller answers a waiting client from a committed advance, judged by the state that it shows. A change from before a restore also waits for the restore's own version, and a state from before the restore cannot know that.
In both seeds a controller replayed its log after a crash, and still showed such a state when it came to the advances after the hold.

**The product or the simulation?** Only the simulation sends a restore through a running log. The product applies it to a backup before any controller runs, so no controller has such a state, and no client was told anything false.
The proof is that one condition alone mends both seeds on their own commit, and that a script which leaves a follower behind a restore fails in every seed without it.

**Fix.** A replica tells of an advance only if the state that it shows knows of the same restore as the applier's. The checker is unchanged, so the alarm now means a real fault.

**Cost.** One comparison for each command with advances.

**Test.** `TestNoAdvanceIsJudgedByAStateFromBeforeARestore`.
