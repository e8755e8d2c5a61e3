# A copy over the disk of a guest from before 0.4.0 goes unseen

Found by a model tester as `copy-over-upgraded-guest-boots`. It is open, and no fix has been built. By reading, release 0.4.0 has it too.

**How it shows.** A guest that 0.3.1 started runs on through the upgrade. A copy of its file is written back over it 15 s later. The VM stays `running`, and later boots without the writes of those 15 s.

**Cause.** Such a layer gets its first mark only when its guest ends, and `verify` keeps [no pulse](copy-over-running-disk-unseen.md) for a layer with no mark.

**A possible fix.** The agent could mark the layer under the running QEMU. That QEMU read the header without the mark, so any rewrite of the header would drop it, and a sound disk would then be condemned as an old copy. That needs trials with real guests of each old release, for which there was no time before 0.5.0. The copy has destroyed the data in any case, and a fix would only end the silence.

**Test.** `TestKnownACopyOverTheLayerOfAGuestFromBefore040GoesUnseen`.
