# A label with a space around its key showed drift for ever

Found by a model tester of the manual.

**How it showed.** With `labels = { " env" = "x" }`, the plan after an apply showed an update.

**Cause.** The cluster trims keys and values, and the provider allowed only for the values.

**Fix.** It trims both, in a read and in an update.

**What the fix caused.** A model tester gave an update both `env` and ` env`, and each apply chose one at random (`tf-twin-label-keys-flip`). A plan now refuses that.

**Test.** `TestSpacesAroundALabelAreNoDrift`.
