# After a restore, a VM in rescue booted its own disk

Found by a test of release 0.6.0, on the real programs.

**How it showed.** The backup lacked the rescue. After a power cut of the host, the VM's own disk booted with no command from anybody.

**Cause.** The host took the rescue disk for that of a rescue that had ended.

**Fix.** While the VM's boot is still the backup's, a rescue disk that the spec lacks holds it back, with a reason that names `vm unrescue`. A start, a reboot or a cold move still follows the backup.

**Tests.** `TestARescue` in package `reconcile`.

**Cost.** A VM whose rescue ended in the moment of the backup may need `vm unrescue`.
