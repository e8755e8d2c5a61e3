# A restarted voter waited for disks that had been slow

## The problem

Seed 335 of the simulation, at c68e61d, reported that a moved VM passed traffic at its old host 27 s after the move was requested.
The first guess was that the checker was wrong, since the move committed only after those packets, at 44.17 s. The second was that the old host had missed an update. Both were wrong.

The trace showed that the last fault ended at 35.4 s, and that no leader was elected until 43.99 s. The checker allows an election and 2 s after an outage, and was right to complain.

Two of three voters had restarted, so every voter's vote was needed, and only the last to return had the newest log. That voter did not campaign for 8 s:

1. A voter that has met a new term lets that election finish before it campaigns. It waits 2 to 6 times as long as a quorum takes to write.
2. Loading the stored term at a start counted as meeting a new term.
3. The time of a write is that of each disk's last writes. Another voter's had taken 1.46 s, in a fault that had ended 10 s before. Nothing is written without a leader, so the figure stayed.

## Options

| option | result |
| --- | --- |
| A start does not count as meeting a new term | The leader is elected at 35.59 s. Chosen. |
| Let a disk's figure age | Not tried. A disk that is still slow would seem quick, and slow voters would split their votes again. |
| Write to the disk while there is no leader, to measure it | Not tried. A voter does not campaign while a write is pending. |

A real new term makes each voter that meets it write, and the quicker of the last two writes counts. So the figure is fresh whenever the wait now applies.

## The checks

The simulation found this only through a revocation that happened to be waiting. Its check of the return after an outage began once every controller could read, however long that took.
It now also fails if a controller cannot read 3 s after the last fault. 1,500 seeds pass. `TestARestartedVoterDoesNotWaitForDisksThatWereSlow` keeps the scenario.
