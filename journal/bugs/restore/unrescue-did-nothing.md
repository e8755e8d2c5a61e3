# After a restore, `vm unrescue` was confirmed while the rescue system ran on

Found by a model's test of 0.4.0 as an operator, in the case `unrescue-after-restore-does-nothing`.

**How it showed.** A VM was rescued after the backup. After the restore it was shown as plainly running, and `vm unrescue` changed nothing. One that had left its rescue was shown in it.

**Cause.** A host lets any later boot of a restored VM run on, and did not say that its rescue differed. So the controllers saw nothing to end.

**Fix.** The host reports the difference as the VM's reason, and a live move of such a rescue system is refused. `vm unrescue` of a restored VM always reaches the host, which restarts the guest only if it is a rescue system.

**Rejected.** To restart the guest at the restore, which would boot a disk that is being mended. To adopt the rescue: the backup may lack its image.

**Left.** Any other restart follows the backup, since a restore undoes the rescue with all else.

**Cost.** One rule of the log.

**Tests.** `TestUnrescueEndsARescueThatARestoredBackupLacks`, `TestAGuestSaysWhenARestoredBackupIsWrongAboutItsRescue`.
