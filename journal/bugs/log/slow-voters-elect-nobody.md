# Slow voters elect nobody

[Bug 57](../../bug-numbers.md). Known from a search of the simulation with slow controllers.

**How it showed.** With 400 ms between controllers, or syncs of 500 ms on all of them, no leader was ever elected.

**Cause.** Three times were fixed at about 500 ms: a vote's life, the wait between campaigns, and a new leader's wait for its first answers.
The first keeps a quorum from adding up answers from both sides of a restart. An unsure voter's acknowledgements lapse for the same reason.

**Fix.** A candidate whose votes came late asks for a *recount*, which writes nothing. A voter answers if its run has met no leader or newer term since its vote.
If a quorum answers, each could have voted at the moment of asking, so the model of the rule covers it: the candidate won then, and was slow to act.
A leader likewise keeps a *census* of acknowledgements, which counts once each unsure voter has echoed a later message in the same term.
The other two times grow by what the probes of speed measure for the quickest quorum. The loss of a leader is noticed as soon as before.

**Test.** `TestSlowVotersElectALeader`, with one or all three restarted. `TestALateVoteCountsOnlyWhileItStands`. `TestRandomFaultsAmongSlowVoters`, of which 150 seeds ran.
On the real programs, a write passed 2 s after the leader was killed with every sync delayed by 500 ms, and 6 s after all three restarted with round trips of 400 ms.

**Cost.** A slow election takes one more round trip. A voter of 0.3.0 ignores the question, so a mixed cluster stays as it was.

**What failed.** Longer waits alone left three restarted voters splitting their votes for ever: the random part must grow too.
A recount that only asked whether the same run went on was unsafe on paper, since a leader of that very term may have repaired the voter meanwhile.
