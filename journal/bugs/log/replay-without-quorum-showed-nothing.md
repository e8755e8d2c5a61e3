# A replay without a quorum showed nothing

**How it showed.** Two of three voters were restarted, and `status` gave a bare 503 in place of its report. `TestAVoterGoneForGood` failed.

**Cause.** Results are released by whole runs of up to 128 commands. A replay's last run ends with commands whose check is not known to be committed, so all of that run stayed hidden. In a young cluster it held the operator's token.

**Fix.** The log tells the replica of the last check among the entries that it is about to apply, and a run ends there. A controller without a quorum thus shows all that its log has confirmed, and no more.

**Test.** `TestAReplayShowsAllThatTheLogHasChecked`.
