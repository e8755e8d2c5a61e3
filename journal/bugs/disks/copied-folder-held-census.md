# One copied folder kept all stopped guests off after a restore

Found by a model tester of disks, before the release.

**How it showed.** A host's store had a hand-made copy of another host's disk. After a restore no stopped guest of any tenant booted, and the cluster was called healthy.

**Cause.** A host ended its census once it had been told of each of its disks. The log records a disk on one host only, so the copy stayed a stray.

**Fix.** The agent sends its census once a replica has confirmed its reports of strays, which a replica also does for a report that changes nothing.

**Rejected.** The strays in the census itself. That travels in each request for a lease, which must fit in a datagram.

**Cost.** A host with strays may send its census one renewal later.

**Tests.** `TestARestoredDiskBootsOnceNoHostCanHaveALaterOne` and `TestACensusIsSentOnlyOnceItsStraysAreConfirmed`.
