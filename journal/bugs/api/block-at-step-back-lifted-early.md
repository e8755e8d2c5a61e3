# A block that came just as the clocks stepped back was lifted early

Found by a model tester of the clocks, with the cases `block-at-step-back-lifts-early` and `token-at-step-back-deleted`.

**How it showed.** A block of 30 s was lifted after 3 s, when the clock was mended. A token was deleted in the same way.

**Cause.** Its version was filed under the setting before the step, by which its end had long passed.

**Fix.** A term that either of two settings may have dated ends by the later.

**Test.** `TestABlockThatComesJustAsTheClocksStepBackServesItsLife`.
