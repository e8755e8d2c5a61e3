# Checked answers failed on slow disks

Found by a model tester of the change that holds answers until their state is checked. No release has it.

**How it showed.** With two writers and syncs of 0.9 s, none of 10 commands succeeded, though each change was made. 0.4.0 answered all 34.

**Cause.** A busy leader has begun its next entry by the time that it has applied the last. So a check waits for that entry and then for its own, as a command does. A read takes up to two syncs, and a write four.
The server gave the check only the 2 s of one commit, and the client took a controller for dead after 2.5 s.

**Fix.** The check has 4 s. Shortly before an attempt's time is up, the client asks that controller whether it is ready, unless it has just heard from it. If it is, the attempt gets the reprieve that a busy controller's already got.

We ran two writers by the CLI and one by HTTP for 14 s, with every sync delayed.

| voters, sync | commands that succeeded: before | after | reads refused: before | after |
| --- | --- | --- | --- | --- |
| 1, 0.9 s | 0 of 6 | 6 of 6 | 0 of 15 | 0 of 14 |
| 1, 1.2 s | 0 of 6 | 4 of 4 | 4 of 16 | 0 of 15 |
| 3, 0.9 s | 6 of 6, in up to 8.1 s | 6 of 6, in up to 5.4 s | 0 of 45 | 0 of 42 |
| 3, 1.2 s | 0 of 4 | 4 of 4 | 12 of 48 | 0 of 42 |

**Rejected, on paper.** To answer a retry from its receipt: receipts are the applier's alone, and a replay renews its key's life. To hold each entry until the last is applied: that still takes three syncs, and ties the log's pace to the applier's.

**Cost.** A controller that is ready and yet sits on a request keeps it for up to 7.5 s. A write whose own commit takes over 2 s still gets 503 and is repeated, as in 0.4.0.

**Test.** `TestAControllerThatIsReadyIsGivenTimeForSlowDisks`. `TestAControllerThatDiffersAnswersNoClientBeforeItHalts` checks the server's patience.
