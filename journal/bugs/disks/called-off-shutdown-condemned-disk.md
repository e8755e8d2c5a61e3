# A host's shutdown that was called off marked a sound disk as old

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

The trials of [an earlier fix](copy-over-running-disk-unseen.md) found it before its release (`called-off-host-shutdown-condemns-disk`). `resume-guests` was run while `stop-guests` still waited, and the guest booted again. Its VM later failed as "an old copy, of generation 0".

`stop-guests` went on to press the button of the second boot, and held that boot's count against the first one's. Each boot counts from zero, so the count seemed to have gone back.

Counts are now compared only within a generation. `stop-guests` also presses no more once it is called off, and fails, naming the guests that run. That costs one look at its mark for each poll.

The tests are `TestARunThatOutlastsItsBootCondemnsNoLaterOne` and `TestAHostsShutdownEndsOnceItIsCalledOff`.
