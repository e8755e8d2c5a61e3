# A second drain said enforced at once

[Bug 14](../../bug-numbers.md). Found by a model tester that checked a record of requests and packets.

**How it showed.** A drain of a cut-off host timed out, and was run again. That succeeded at once, while the old copies passed traffic and the new ones were starting.

**Cause.** A drain waited only for the VMs that it moved itself. So a first drain also missed VMs that had just been moved or deleted.

**Fix.** A drain waits for every tenant that the host still holds, and for the VMs of the drain before that have yet to start.

**Tests.** `TestADrainWaitsForWhatLeftTheHostBefore`, `TestASecondDrainWaitsForTheOldCopies`. The simulation now drains hosts twice.

**Cost.** A host's record lists the VMs of its last drain until it is uncordoned. The rule holds once the controllers' upgrade is finished.
