# An accepted store could stay behind the one that it replaced

Found by a model tester of [the fix that puts it ahead](replaced-store-booted-after-accept.md), in three ways. In each, the replaced store booted its old disks when it was mounted again, as in release 0.4.0.

| find | cause | fix |
| --- | --- | --- |
| `accept-under-running-guest-stays-behind` | A guest still ran in the hidden store, so each survey gave the accepted one generation zero again. | The host notes, beside the store, each such guest at the acceptance. That guest disowns no store for the rest of its boot. |
| `second-accept-forgets-the-first` | Accepting deletes `qemu-generations.json`, and no raise followed. A restored log then admitted the first store. | A raise follows once the log has taken the store. |
| `unwritable-accepted-store-stays-behind` | The write failed, and nothing tried again. | The generation waits in `qemu-accepted.json`, and the store's first raise catches up with it. |

**What failed.** The first fix spared a store that was ahead of the guest's own, which it read through `..` of the guest's folder. Its test passed, with a renamed store. On real processes the copy was mounted over the store, and `..` led into that mount.

**What remains.** Until an accepted store has taken a write, the replaced one still passes, and no write is lost by that. The notes need room in the host's own folder.

**Tests.** `TestAStoreIsReplacedEvenIfAGuestStillRunsInIt`, `TestAStoreThatIsAcceptedTwiceStaysAheadOfARestoredLog` and `TestAnAcceptedStoreGetsAheadOnceItTakesWrites`.
