# A backup of 0.4.0 let a floating address rest that had never moved

Found by a model tester's case `old-backup-rests-unmoved-address`.

**How it showed.** A VM with no floating address was deleted between a backup and the upgrade. Restoring that backup took the floating addresses of its host's other VMs for an hour.

**Cause.** Release 0.4.0 did not record when a floating address left a host. [The migration](second-restore-rested-every-address.md) took the last loss of any address instead.

**Fix.** It takes a digest of the epoch and of the host's floating addresses, each with the version that brought it there. Hosts only compare that value for equality. An address that left and came back has a new version.

**Rejected, on paper.** The date of the last arrival alone. It misses a departure, so an address that had changed hands would not rest.

**Left.** A host that has gained a floating address since such a backup has another value too, so its addresses rest for no need. To tell a gain from a loss, hosts would have to vouch for each address apart. An attachment from before 0.3.1 has no version, so for that the last loss of any address still stands in.

**Tests.** `TestAnUpgradeAndARestoreDateTheFloatingAddressesOfRelease040Alike`, and `TestKnownAHostThatGainedAFloatingAddressCannotVouchForABackupOf040` for what is left.
