# A bucket stayed unusable after its retention was removed

Found by a tester of guests and their disks. No release has it.

**How it showed.** `snapshot-repository set` rightly failed for a bucket with a default retention. Once that was removed, it failed in the same words until the agents restarted.

**Cause.** An agent gave all its trials of writing one name, and the first one's version stayed locked. Each sweep began by deleting that name too.

**Fix.** Each trial, and each sweep, draws a name.

**Cost.** A trial that cannot be deleted leaves an object of 46 bytes in `marks/`, once a minute for each host.

**Test.** `TestALockedTrialFailsNoLaterOne`.
