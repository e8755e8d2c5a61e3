# During a restore's hold, `explain` and the trail called the backup in force

Found by a model tester of the clients, after 0.3.0.

**How it showed.** A rule granted after the backup still passed traffic on hosts that had not rejoined. `explain`, also with `--at`, said denied and in force, and the trail said that the restore was enforced at once.

**Cause and fix.** Those of [the no-op that a hold confirmed](restore-confirms-no-op.md) and of [`explain`](../history/explain-misses-rollout.md). The restore's record now waits like a grant's.

**Tests.** `TestExplainSaysInForceOnlyOfWhatIsConfirmed`, `TestThePastAndThePoolsDuringARestoresHold`.

**Cost.** None more.

**What failed.** The first fix also made `pool list` call every pool not ready during a hold, which the upgrade's test caught. `ready` says that hosts know the pool, and asks the ledger again.
