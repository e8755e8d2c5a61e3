# An address has two holders after a second restore, or an upgrade in the hold

Two ways back into [bug 7](address-held-twice-after-restore.md), found by a model tester of its fix.

**How it showed.** A backup was restored, and an address that it lacked went to another tenant. A newer backup was then restored, and both tenants' VMs answered as that address.
So did they after one restore, if an agent of 0.3.0 rejoined and was upgraded during the hold.

**Cause.** A host serves during a hold if no address has left it since the backup. A restore takes addresses from hosts too, and did not count. And a memo of 0.3.0 lacks the field that says "withhold", which read as "serve".

**Fix.** The end of a hold counts as an address leaving every host, and until then a host's own mark matches no backup. A memo with no mark withholds.

**Tests.** `TestNoBackupFromBeforeARestoreMatchesAHostAfterIt`, `TestAHostThatHasEnteredARestoreTrustsNoOtherBackup` and `TestAnAgentThatIsUpgradedDuringAHoldServesNothing`.

**Cost.** When a backup from before an earlier restore is restored, every host is dark from its rejoining until the hold ends. Take a new backup after a restore.
