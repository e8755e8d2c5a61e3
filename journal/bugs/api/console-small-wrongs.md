# Small wrongs of the console

Found by a model tester of the console of 0.4.0, and the last three by reading its fields.

**How it showed.** With no quorum it advised on `Idempotency-Key`. Its title kept the tenant's name after a revocation. An unknown tenant's page offered "New VM". It read a life of `6M` as minutes, kept the last of two labels with one key, and dropped the comments of a list of blocks.

**Cause.** It passed the API's advice on, set the title only when a panel was drawn, and drew buttons whether or not the tenant was found. Its fields were laxer than the CLI's.

**Fix.** It leaves that advice out, sets the title at a sign-out, and hides the buttons. It refuses `6M` and a repeated key, and a comment describes its blocks unless the form gives a description.

**Cost.** None.

**Test.** `TestPagesSayNothingThatDoesNotApply`, `TestNoEditOfARuleSilentlyAltersAnother` and `TestAFormDropsNoWord`.
