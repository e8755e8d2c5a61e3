# After a restore, `--at` answers for no earlier moment

**Found by** a model tester of the clients. 0.3.0 has it too. **It is open.**

**How it shows.** After a restore, `audit` shows the trail up to the backup, but `owner --at` and `explain --at` fail with `no_history` for all of that time.
`palisade_history_gaps` stays at 1. Nothing is answered wrongly.

**Cause.** An answer works back from the present, and the versions that a restore skips count as a gap.

**Not built.** To cross a gap that `Ledger.Undone` covers. After a salvage, that range includes changes that the restored state has and its history may lack, so the refusal could become a wrong answer.
A fix needs the restore's record to name the version of its state, which those already stored do not.

**Test.** `TestKnownARestoreEndsAnswersAboutEarlierMoments`.
