# A store that an accepted copy had replaced still booted

Found by a model tester as `abandoned-store-boots-after-accept`. Release 0.4.0 has it too.

**How it showed.** A store's mount was missing, and the operator accepted an older copy. A guest synced new files there. At the next reboot the first store was mounted again, and the guest booted without them. `status` was healthy, and the accepted store was then refused as the old copy.

**Cause.** The copy kept its id and its low generation, and the log took that generation. So the store that it replaced was ahead of it.

**Fix.** Before it first reports an accepted store, the host puts its generation 2^32 past the highest that the log or `qemu-generations.json` knows. It does so for a store with another id too, since a copy of the first may be accepted after that. The store that the log already has is left alone.

| other option | why not |
| --- | --- |
| Give the accepted store a new id | A restore of any earlier backup would refuse the store. Accepting it again would also trust the disks that the restore doubts. |
| Refuse the store until it has been raised | A read-only copy could not be accepted, so its VMs could not be moved away. |

**Cost.** An operator who accepted a copy by mistake must accept the real store again.

**What that missed.** [Three cases](accepted-store-stayed-behind.md), which are fixed.

**What remains.** The disks' own generations are not raised, so a single file of the replaced store passes if it is copied into the accepted one.

**Test.** `TestAStoreThatAnAcceptedCopyHasReplacedIsOld`.
