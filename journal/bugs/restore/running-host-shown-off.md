# After a restore, a running host was shown as off, and could be declared off

Found by a model's test of 0.4.0 as an operator, in the case `restore-calls-running-host-off`.

**How it showed.** A host was declared off before the backup, and came back after it. During the review its lease was `off` and its VM `unreachable`, while the VM passed traffic. `declare-off` accepted any host under review, and `status` asked for a revoked one to join.

**Cause.** The restore kept the backup's mark. The guard of `declare-off` heard only hosts that were served.

**Fix.** A restore clears the mark. A request for keys counts as a sign of life from a host that the restore waits for, even if it is refused. `status` has its own line for revoked hosts.

**Cost.** One rule of the log.

**Left.** Only the controller that was asked knows of a refused request. A review normally has only one.

**Tests.** `TestAHostThatWasOffAtTheBackupMayBeOnAgain`, `TestAHostThatAsksInVainAfterARestoreCannotBeDeclaredOff`.
