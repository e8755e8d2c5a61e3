# A disk that was once full stopped its controller much later

Found by a model tester who recorded clients while disks filled.

**How it showed.** A controller started with 400 KB free, was given room, and was healthy. Megabytes of log later it exited with "no space left on device", with 584 MB free.

**Cause.** etcd's log allocates its next segment in the background, tries once, and keeps the error until that segment is needed.

**Fix.** At most once a second, a write looks for that segment. If it is not whole and there is room, the log is opened again.

**What was rejected.** Opening again when the error comes: it cannot be told from that of a failed sync, after which the file cannot be trusted.

**Test.** `TestADiskThatWasOnceFullStopsNothingLater`.

**Cost.** One write waits while the log since the last snapshot is read.
