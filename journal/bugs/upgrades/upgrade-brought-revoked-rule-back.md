# The upgrade brought back a rule whose removal was confirmed

Found by the test of [the recall of maintenances](upgrade-replayed-without-maintenance.md), on three controllers of 0.4.0.

**How it showed.** A change that removed a rule and started a VM was refused for a maintenance. A restart of 0.4.0 replayed it as accepted. `apply` without the rule then said "enforced". After the upgrade the rule was back, with no alarm.

**Cause.** The recall replays each command as it was first applied. The `apply` had found nothing to change, so no record contradicted that.

**Fix.** The log is also replayed as 0.4.0 would. The folder is refused if a start of 0.4.0 follows a change that only that replay accepts. So it is if the start follows a change that only that replay refuses, and the tenant has made a request since.

**What was rejected.** To doubt only the refusals for a maintenance misses the second kind.

**Tests.** `TestARefusalThatARestartOf040CarriedOutIsDoubted`, `TestAnAnswerFromAStateThatARestartOf040UndidIsDoubted`.

**Cost.** The check holds and replays two states if the snapshot fell in a maintenance. A start does not name its controller, so one restart has every such folder refused, which takes a restore.
