# A preview said that a block would be altered, and it was not

Found by `TestAChangeDoesOnlyWhatItsPreviewShowed`, once it also checked that what is shown happens.

**How it showed.** In two seeds of four, a change that left a block as it had been listed that block under `replaces`.

**Cause.** Every block that the change had touched, and that was there both before and after, counted as altered.

**Fix.** Its end and its description are compared. It costs nothing.

**Test.** The same test.
