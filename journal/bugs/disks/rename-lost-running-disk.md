# A file that was renamed over a running guest's disk lost that disk

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

Seen once by a model tester of the disk store.

**How it showed.** The guest ran on, on a file with no name, and its next reboot freed that file.

**Cause.** The file had one name, and Linux gives no new name to a file that has lost its last.

**Fix.** While a guest runs, its file is also called `running`. If the two names differ, the agent puts the guest's file back, and the other becomes a kept disk. That also works after a power cut. It makes `cp -a` over the file harmless too, since that unlinks a file with two names first.
A store that is copied twice, during a boot and after it, has a second name that is the older file. So the higher generation wins.

**Rejected.** Copying the data out of a descriptor at the guest's end. That needs room and time, and a killed agent or a power cut loses it.

**Cost.** A backup of a host's folder that keeps no hard links holds each running guest's file twice.

**Tests.** `TestARunningGuestsFileOutlastsItsName`, `TestAStoreThatIsCopiedAgainOnceItsGuestIsOffBoots` and `TestNoCopyOfARunningGuestsDiskPassesForIt`.
