# A controller in a test took over 10 s to open its folder

**Found by** `TestAControllerJoinsOnlyOnceEveryHostKnowsOfIt`, in a run of CI on a busy machine.

**How it showed.** In the first minute after the build, one controller answered no host for 30 s, and another had not logged its start when it was killed 10 s after being told to stop. In the same minute of a later run, `TestRollingRestartOfControllersDropsNothing` lost one probe of 20 packets. Its hosts went unserved for over 10 s, and a controller took 15 s to restart. Six runs of that test by itself showed neither.

**A wrong guess.** The machine keeps dirty pages for ten minutes, and had 7 GB of them, so we blamed the disk. CI now compiles the tests before any cluster starts, and syncs. But the second failure came after a sync. Later, twelve of the package's tests at once on four busy cores gave starts of 17 to 50 s and three failures, while no sync on that disk took over 0.5 s.

**Cause.** `hugepages.Use` allocates 12 GiB and frees it untouched. That is cheap, except under the race detector, which reads its own record of all that is freed. Each start of a controller took 1.6 million page faults and 4.4 s of CPU, and the package starts some 40 at once. That explains the slow starts. That the same load left the hosts unserved is likely, and not proved.

**Fix.** A build with the race detector marks 256 MiB, through the same code. A start now takes 72,000 faults and 0.5 s of CPU. On four cores, with all its tests at once, the package takes 69 s instead of 161 s. Other builds, and the tests' limits, are unchanged.

**Test.** `TestAControllerTouchesLittleMemoryAsItStarts` in `cmd/palisade` counts the faults.
