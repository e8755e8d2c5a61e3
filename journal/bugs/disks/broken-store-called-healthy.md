# A store that hung, or had turned itself read-only, counted as healthy

Found by a model tester of guests, with a frozen file system and a failing loop device.

**How it showed.** `status` passed, and new VMs were placed on the host, where they stayed `starting` or failed.

**Cause.** The agent asked only `statfs`. Recent ext4 stays mounted read-write after it has given up, and a hung device shows nothing. A hung write also holds the store's lock, so no survey ended to tell of it.

**Fix.** The agent writes and syncs a byte every 5 s, and reports a failure, or a write that takes over 30 s. A survey that takes that long is reported in the same way.

**Cost.** One sync every 5 s on each host of real guests. An operation on a hung store still waits for it.

**Tests.** `TestAStoreThatLooksSoundAndTakesNoWritesHasAProblem` and `TestAStoreThatHangsIsReportedUntilItAnswers`.
