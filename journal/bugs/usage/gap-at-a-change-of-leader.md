# A change of leader lost seconds of usage

Found by the audit, and listed as the known issue `usage-gap`.

**How it showed.** Restarting the controllers in turn left a gap of up to 7 s, with no outage. With over 20,000 VMs it could have been a minute.

**Cause.** Only a controller's memory has what came after the last sheet. A leader that had started since then knew nothing of the time between.

**Fix.** Such a leader asks the others for the rows of that time. So that one of them still has them, a sheet is also written after each election, whenever a controller begins to watch, and before a leader stops in order.

Carrying the last sheet's holdings over a short gap would have been less code. It was rejected as an estimate: a VM that lived only in the gap would have been lost, and no gap named.

**Test.** `TestRestartingTheControllersInTurnLeavesNoGap` in `usage`.

**Cost.** A leader's stop takes as long as one more sheet, and at most 2 s more.

**What is left.** A host that loses power loses up to 10 s of bytes, and the report marks that. The counts are in the kernel's memory, so only a sync before each packet would save them all.
