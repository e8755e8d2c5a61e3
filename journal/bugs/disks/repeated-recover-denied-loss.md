# A repeated `vm recover` said that a rolled-back VM still had its disk

Found by a test of release 0.6.0, on the real programs.

**How it showed.** The recovery had gone back past a damaged snapshot, and no command printed the time that it reached.

**Cause.** A repeat was known only until the disk was made.

**Fix.** A repeat waits until the guest has first run. After that it is refused, with the snapshot and its time. A success there would also answer a script that asks in the seconds after the new host has died, before the log knows of that.

**Tests.** `TestARepeatedRecoverySaysWhatTheVMWentBackTo`.

**Cost.** None.
