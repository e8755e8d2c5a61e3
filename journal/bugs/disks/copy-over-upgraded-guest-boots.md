# A copy over the disk of a guest from before 0.4.0 goes unseen

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

Found by a model tester as `copy-over-upgraded-guest-boots`. It is open. By reading, release 0.4.0 has it too.

**How it shows.** A guest that 0.3.1 started runs on through the upgrade. A copy of its file is written back over it 15 s later. The VM stays `running`, and later boots without the writes of those 15 s.

**Cause.** Such a layer gets its first mark only when its guest ends, and `verify` keeps [no pulse](copy-over-running-disk-unseen.md) for a layer with no mark.

**What was tried.** A prototype of 15 lines had the guest's sentry mark the layer under the running QEMU, once its folder was adopted. It ran with real guests.

| trial | result |
| --- | --- |
| The tester's script, with a guest of 0.3.1 | The copy was seen, and the VM was `failed`. |
| A copy from before the upgrade, written back after it | The same. |
| A guest of 0.3.0, and no copy | It ran on, and booted with all that it had synced. |
| A guest of 0.3.1, whose store fails writes to the header's block for some seconds during the upgrade | The guest's flushes failed with I/O errors, and went on failing after the store was mended. Without the prototype the guest noticed nothing. |

**Why it was left out.** The last trial harms a sound guest. A failed write-back of a mark or a pulse fails QEMU's next sync too, and every later one. A newer guest is [paused by that](failed-sync-paused-idle-guest.md), but one of these [gets errors, and loses writes](upgraded-guest-loses-writes.md).
The copy has destroyed the data in any case, so the fix would only end the silence. A count that is kept outside the file cannot show a copy, since the copy would not take it back.

**Test.** `TestKnownACopyOverTheLayerOfAGuestFromBefore040GoesUnseen`.
