# A controller's replacement that took over 100 s was a script's loop

**How it showed.** Once, on a busy machine, a script that replaces a controller ran for over 100 s.

**What was tried.** The script's steps were repeated and timed: 19 times on 0.5.0 beside six busy loops, and 15 times on later code. Removal, join and a healthy `status` took at most 4.1 s together.

**Cause.** The script then restarts the leader until the new controller leads. A leader that stops hands over to the voter with the longest log, and among equals to the one with the highest id. Ids are random, so if the new one's is the lowest, the other two pass the leadership back and forth.
That is expected in one run of three, and 10 of the 34 had not ended after twelve restarts. The original run's log was not kept, so this is the likely cause, and not a proved one.

**Fix.** None. Nothing promises which voter leads, and each handover was prompt.
