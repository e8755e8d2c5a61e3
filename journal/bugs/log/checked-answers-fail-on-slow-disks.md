# Checked answers fail on slow disks

Found by a model tester of the change that holds answers until their state is checked. It is open, and no release has it.

**How it showed.** With two writers and syncs of 0.9 s, none of 10 commands succeeded, though each change was made. 0.4.0 answered all 34.

**Cause.** A write waits for two commits, and a read for one. The client gives an attempt 2.5 s. By inference, each retry is logged and waits for a check of its own.

**Fix.** None is built. A retry whose receipt is already checked could be answered at once.

**Test.** There is none yet.
