# A backup left damaged usage out, and said nothing

Found by a model tester of the operator's tools.

**How it showed.** A sheet had rotted at one controller of three. A backup through that one replaced a whole one, and lacked those hours.

**Cause.** The export skipped what it could not read, and asked no other controller.

**Fix.** It copies such a sheet from the others first. The backup lists any time that none of them could give, and `backup`, `salvage` and a restore name it.

**Test.** `TestABackupMendsOrNamesWhatItCannotRead` in `usage`.
