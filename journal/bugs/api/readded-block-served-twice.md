# A block that was added again after a leap served its life twice

Partly open. Found by a model tester of the clocks, with the case `readd-doubles-block`. [An earlier fix](readded-block-lifted-early.md) caused it.

**How it showed.** The clocks leapt 35 s into a block's 40, and it was added again for 8 s. It was lifted at 76 s.

**Cause.** Former terms were taken to end when the present one does.

**Fix.** They keep their own last version and latest end.

**Left.** A second addition after the leap merges terms from both sides of it, and the block stays too long as before. The earlier fix stays, since its bug let packets pass.

**Tests.** `TestABlockThatIsAddedAgainAfterALeapServesNoLifeTwice`, `TestKnownABlockThatIsAddedTwiceAfterALeapServesItsLifeAgain`.
