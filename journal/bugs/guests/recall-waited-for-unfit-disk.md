# A drain waited in silence for a verdict from a disk that was unfit

Found by seed 468 of `TestMishapsBreakNoPromises`, in the simulation of disks.

**How it showed.** In a live move, the source came back with an old copy of the disk. The move stayed `recalling`, and its drain only ever timed out.

**Cause.** A disk that is missing or old may lack its verdict, so the source rightly gives none. But only a source that was down counted as the move's trouble.

**Fix.** The disk's fault is such a trouble too, so the command fails with it. The move still ends once the disk is back.

**Cost.** None.

**Test.** `TestAMoveSaysThatItsRecallWaitsForAMissingDisk` in `state`.
