# One test left the bench's later drivers collecting garbage

**How it showed.** Beside a busy linter, `TestFanOutStorm` broke Bounded wait once: a bystander's revocation took 282 ms, and no stall explained it.

**Wrong guess:** that the link's back-off outlasted the fault, which had ended 0.7 s before. The run had kept its folders, and the history there showed that change confirmed 9 ms after its commit.
The next requests had reached the log in two bunches, 140 ms apart. The report also said that the driver had used 7.2 cores, where another run's used 0.25.

**Cause.** `TestPartsStartedApart` ran first, with its workers inside the test binary. A worker sets Go's memory limit for its hosts, here to 78 MB, and nothing set it back.
The later tests' drivers share that process and need more, so they collected garbage without a pause. A collection holds up the goroutines that allocate. The watch for stalls hardly does, and so probably missed most of that.

**Fix.** That test starts its parts as processes, as separate machines do. The test of 1,280 hosts that start at once, which starves its machine by design, also runs by itself now. No limit has changed.

With four such tests at once on a machine whose load was near 200, one run each:

| | the driver's cores | its requests' lateness at p99, ms |
| --- | --- | --- |
| Before | 0.84 to 1.02 | 533 to 1,175 |
| After | 0.45 to 0.52 | 121 to 182 |

The audit has a process of its own, so this explains none of its late changes. It reports when its machine could not keep time, and excuses nothing for that.
