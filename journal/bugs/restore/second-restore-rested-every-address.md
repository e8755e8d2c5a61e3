# A second restore took every floating address from its VM

Found by a test of [the rest of floating addresses](restore-returned-floating-address.md) on real processes. That fix caused it.

**How it showed.** The same backup was restored twice, with no change between. The second time, every address rested for an hour.

**Cause.** The end of a hold dates every host as having lost a floating address. It must: a later backup may have one more, with the same date of the last loss.

**Fix.** A host also has the date at which one last came or left. That names its very set of addresses, so it can outlast a restore. A host vouches if either date is the backup's.

**Cost.** One more field in a host's profile, which is now also sent when an address arrives.

**What that missed.** A model tester found three more cases.

| the first restore | its fix |
| --- | --- |
| It had `--resume-all`. | [That now doubts the addresses too](resume-all-skipped-floating-rest.md), so the date can outlast it. |
| It was still in its hold. | A host that has vouched keeps the backup's date during the hold. |
| Its backup was of 0.4.0, which has no such date. | The migration [derives one](old-backup-rested-unmoved-address.md). At first only a restore did so, and a trial on real processes showed that every address still rested if the cluster had been upgraded in between. |

**Tests.** `TestTheDateOfAHostsFloatingAddressesOutlastsARestoreOnlyIfItKeptThem`, `TestAfterARestoreAHostVouchesOnlyForTheSameFloatingAddresses`, `TestARestoreDuringAHoldRestsOnlyWhatTheFirstWouldHave` and `TestAnUpgradeAndARestoreDateTheFloatingAddressesOfRelease040Alike`.
