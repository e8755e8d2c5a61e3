# A replica that is cut off from hosts keeps its racks too long

Found by `TestAReplicaThatNoHostAnswersLosesItsRacks`, when an unrelated change shifted the simulation's draws. It then failed in 5 of 150 seeds.

**How it showed.** 300 ms after a replica had lost all hosts, a change still waited for another to step in.

**Cause.** The leader drops a replica that is overdue by twice the best one's time, plus 100 ms. An idle replica probed only once it was overdue, so the best was up to a beat overdue too.
And a copy of an old acknowledgement, which the network had kept, made the cut-off replica look answered.

**Fix.** A replica probes a beat early, and counts only answers to recent updates. The script then passed 150 seeds.

**Test.** `TestAReplicaProbesBeforeItIsOverdueAndOldAnswersDoNotCount`.

**Cost.** An idle replica probes every 75 to 100 ms, from 100 to 125.

**Tried and failed.** The early probe alone left one seed in 150.
