# A halted controller kept a false history

Found by a model tester, who flipped a bit in a follower's memory (`halted-controller-keeps-false-history`). No release has it.

**How it showed.** The follower missed a revocation, and halted. A plain restart replayed the log and mended its state, so `status` was healthy. Its trail still lacked the revocation, and named no gap.

**Cause.** Results go to the history before they are checked, and a replay skips the versions that the history already has.

**Fix.** A controller that halts takes back all records after the last version that it agreed on. The next start writes them again from the log, or copies them from the others. It spares the records of earlier runs, since a replay that goes astray must not cost the true ones.

**What failed.** We first held records back until their check. That passed the case, but one page of the trail waits three times for the history to reach the newest version. Each wait became up to two commits, within a limit of 2 s, so by our reading busy clusters with slow disks would have lost their trail. Backups had to wait too.

**What is left.** A controller that is killed after it has written a false record, and before it has halted, keeps it. That is about one commit's time. It is open as `kill-keeps-false-history`, and `TestKnownAKillBeforeTheHaltLeavesAFalseRecord` shows it. Holding records back would cure it, and failed as above. We weighed two more cures, and built the second.

- Write again, at each start, all that the replay covers. A replay that goes astray would then replace true records. The check of a folder of 0.4.0 also relies on records that no replay has touched.
- Note the last checked version with each write, and retract the rest at the next start. A prototype kept that note in a file, with two more syncs for each write. We killed a lone controller ten times under load, and all ten starts retracted records, though none was false. The replays wrote them again, and the trail had all 13,616 changes. It was not merged, since a retraction that fails to rewrite the newest file sets that file aside. A common fault would risk true records to guard against a rare one. We did not try it with a false record, or on a full disk.

**Tests.** `TestAHaltedControllerKeepsNoUncheckedHistory`, `TestRetractedRecordsAreWrittenAgain` and `TestAReplayThatGoesAstrayRetractsNothingOfEarlierRuns`.
