# After a restore, `--at` answers for no earlier moment

**Found by** model testers of the clients and of the operator's tools. 0.3.0 has it too. **A part is open.**

**How it showed.** After a restore, `audit` showed the trail up to the backup, but `owner --at` and `explain --at` failed with `no_history` for all of that time. Nothing was answered wrongly.

**Cause.** An answer works back from the present, and the versions that a restore skips count as a gap.

**Fix.** The fleet's record of a restore names its backup's version and time (`Record.Resumes`). An answer crosses a gap that runs from exactly that version to that record, for moments up to the backup.
Moments between the backup and the restore are still refused.

**Tests.** `TestAnswersCrossARestoreOnlyUpToItsBackup` and `TestARestoreSaysWhereItsBackupStandsOnlyIfThatIsSure`.

**Cost.** A new field in one record, which 0.3.0 ignores.

**What would not do.** To cross a gap that `Ledger.Undone` covers. After a salvage, that range includes changes that the restored state has and its history may lack, so the refusal could become a wrong answer.

**What is left.** Answers still end at a restore that does not name its backup: one made by 0.3.0, from a state that 0.3.0 could have written, or from a salvage with doubted changes.
Such a state may hold what was never committed. `TestKnownARestoreEndsAnswersAboutEarlierMoments` shows it. After any restore, `palisade_history_gaps` counts the skipped versions.
