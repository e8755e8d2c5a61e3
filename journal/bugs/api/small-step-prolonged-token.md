# A small step of the clocks prolonged a token

Found by a model tester of the clocks, with the case `small-step-prolongs-token`. [An earlier fix](clock-steps-ended-good-tokens.md) caused it.

**How it showed.** The clock stepped 2 s forwards just after a token was made, and later a minute back. The token worked 45 s into its 30.

**Cause.** One check moved the token to the setting after the step. A stricter one then found that this setting had not dated it, so its life was counted afresh.

**Fix.** A token that is moved to a setting is counted by it.

**Test.** `TestATokenThatIsMadeJustBeforeASmallStepKeepsItsCount`.
