# One fast clock of two ended rules and tokens

Found by a model tester of the core, with the case `one-clock-of-two-ends-rules`. 0.4.0 has the same code.

**How it showed.** A second controller joined, and its clock went two hours ahead. Every timed rule, and each token that was shown, ended for good.

**Cause.** Of an even number of clocks, the agreed time was the later of the middle two.

**Fix.** Each voter remembers the time that it last followed, on its steady clock, and takes whichever of the middle two is nearer. So it takes most clocks to move the time either way.

**Rejected, on paper.** To take the earlier of the two. One slow clock would then keep expired rules in force.

**Left.** A voter that has just started remembers nothing, and takes the later. If that is its own wrong clock, and it leads a cluster of two, rules still end early. That only denies.

**Test.** `TestOneClockOfTwoMovesNoTime`.
