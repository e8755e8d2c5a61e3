# Tests of disks' streams, and of the largest list, ran out of time in CI

Found by failures in CI.

**How it showed.** Two uploads failed as their TLS handshakes timed out after 5 s. Adding 10,000 blocks got no answer in 8.9 s.

**Cause.** The API's parallel tests share one process, and some of them flood it. Under the race detector that took 280 s of system time in 50 s, and a test that does almost nothing took 7 s on a quiet machine. The list took 7 s under the detector with nothing beside it.

**Fix.** The tests of streams, and the preview's property test, no longer run beside the others. The list runs without the detector, as the other largest requests do. No assertion, and no limit of the product or its client, has changed. The state's tests now take nearly ten minutes under the detector, so a package may take twenty.

**Test.** `TestAnUploadThatBreaksOffLeavesItsKeyOpen` in `api`, and `TestLargestListOfBlocksIsOneChange` in `cli`.
