# An election waits for the writes that are under way

This supersedes what [slow voters](slow-voters-elect-nobody.md) and [a restarted voter](restarted-voter-waited-for-old-disks.md) say of the wait between campaigns.

## The problem

One of 2,000 seeds of the simulation, 9201648 at a3d9ec73, had no leader 3 s after its last fault.
Two voters whose disks took 2 and 3 s campaigned together, and split the vote. Their writes were done at 21.7 s, and nothing more could happen in that term.
But each waited 2 to 6 times as long as a quorum had last taken to write, which came to 17 s. Nothing is written without a leader, so that figure outlived the fault.

This was the third fault with that cause. The [first](election-long-after-a-cut.md) [two](restarted-voter-waited-for-old-disks.md) were each mended by applying the wait in one case fewer.
The second argued that a real new term makes the figure fresh. It does, but the wait is several times the figure, and the disk can recover meanwhile.

## Options

| option | result |
| --- | --- |
| Count the disk's time once, and not 2 to 6 times | Not tried. The figure is the quicker of two writes, so a voter could campaign just as its own vote arrives. |
| End the wait on seeing a rival's request in the same term | Not tried. It would miss a request that is lost, and a candidate that dies. |
| Wait while writes are pending, and then only for round trips | Chosen. |

A probe now says whether its sender is writing. A voter that has met a new term holds its timer while it writes, or while every quorum that it hears has a voter that does.
The rest of the wait goes by the round trip, which probes keep fresh. That is also all that the random part needs: a request for votes is sent, and stops its receiver's own campaign, before either writes.

## Numbers

In `TestAnElectionFollowsASplitVoteOnceItsWritesAreDone`, 13 of 20 seeds took 4.7 to 15.9 s after the last write. Now all take under 1.5 s.

This is the time from a leader's loss to the next, among three voters in the core's simulated world. Each cell has the median and the longest of 100 seeds, in seconds.

| one way | a write | before | after |
| --- | --- | --- | --- |
| quick | quick | 0.36, 0.93 | 0.36, 0.95 |
| 400 ms | quick | 6.8, 22.4 | 7.2, 25.3 |
| quick | 500 ms | 0.87, 4.4 | 0.88, 3.8 |
| quick | 0.1 to 2.1 s, by voter | 2.1, 13.3 | 2.0, 4.8 |
| 200 ms | 500 ms | 5.8, 13.5 | 5.2, 12.1 |
| 200 ms | 0.1 to 2.1 s, by voter | 8.3, 18.9 | 6.9, 15.7 |
