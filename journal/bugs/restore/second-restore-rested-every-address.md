# A second restore took every floating address from its VM

Found by a test of [the rest of floating addresses](restore-returned-floating-address.md) on real processes. That fix caused it.

**How it showed.** The same backup was restored twice, with no change between. The second time, every address rested for an hour.

**Cause.** The end of a hold dates every host as having lost a floating address. It must: a later backup may have one more, with the same date of the last loss.

**Fix.** A host also has the date at which one last came or left. That names its very set of addresses, so it can outlast a reviewed restore. A host vouches if either date is the backup's.

**Cost.** One more field in a host's profile, which is now also sent when an address arrives.

**Left.** The addresses still rest if the first restore had `--resume-all` or was still in its hold, or if the backup is of 0.4.0.

**Tests.** `TestTheDateOfAHostsFloatingAddressesOutlastsARestoreOnlyIfItKeptThem` and `TestAfterARestoreAHostVouchesOnlyForTheSameFloatingAddresses`.
