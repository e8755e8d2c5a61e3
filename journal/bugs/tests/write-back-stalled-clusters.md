# A controller in a test took over 10 s to open its folder

**Found by** `TestAControllerJoinsOnlyOnceEveryHostKnowsOfIt`, in a run of CI on a busy machine.

**How it showed.** In the first minute after the build, one controller answered no host for 30 s, and another had not logged its start when it was killed 10 s after being told to stop. In the same minute of a later run, which did sync first, `TestRollingRestartOfControllersDropsNothing` lost one probe of 20 packets. Its hosts went unserved for over 10 s, and a controller took 15 s to restart. Six runs of that test by itself showed neither.

**Cause.** It is not proved. All that a controller does before it logs its start is to open and sync its files. The machine keeps dirty pages for ten minutes, and had 7 GB of them, mostly from compiling.

**Fix.** CI compiles the tests before any cluster starts. It syncs after that, and again before the tests that run alone.

**Test.** There is none.
