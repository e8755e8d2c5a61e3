# Each set of blocks waited out an outage in turn

Found by a tester of the latest fixes, with the case `tf-blocks-wait-out-outage-in-turn`.

**How it showed.** With the cluster out of reach, an apply took two minutes for each `palisade_blocks` to fail.

**Cause.** Each step made its retries under the lock that orders the handing over of blocks.

**Fix.** When a step gives up on the cluster, those that have waited behind it fail too, and send nothing.

**Cost.** A step that joined the line late gets less than its two minutes.

**Test.** `TestStepsThatWaitInLineShareOneOutage`.
