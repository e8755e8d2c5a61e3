# The newest folder stops as an old copy

Still open. Found by a model tester of the fixes of [bugs 3 and 5](../../bug-numbers.md).

**How it showed.** A lone controller came up on an old copy of its whole folder, and a host that had rebooted joined it before it stopped. The newest folder was put back, and stopped too, for good.

**Cause.** That host holds the start of the short false history. One host's word shows that two histories exist, and not which is right.

**Fix.** None is possible without the operator. Take the two folders once each has run since they parted. Each has a start that the other lacks, each has hosts that hold its start,
and each may have confirmed revocations that the other lacks. Either one sees the same thing: a host with a start that is not in its log. Neither the number of versions nor the number of hosts
tells them apart, since the old copy can run for any time before it meets a host of the other, and the hosts that answer first are whichever are not cut off. Dates are one clock's word.
So a rule that lets the newest go on lets the old copy go on too, which is [bug 3](old-disk.md).

The message says that either may be the case. `salvage` and `restore` are the operator's word on which is right, and lose nothing from that folder.

**Test.** `known-issues/operator/newest-folder-stops-as-old-copy.py`, which is expected to fail.
