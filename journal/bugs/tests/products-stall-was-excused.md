# The bench excused stalls that the product caused

Found by a model's review of what release 0.4.0 had weakened.

**How it showed.** Three of six large runs were inconclusive on a machine that ran nothing else. CI repeats an inconclusive run, so a product that stalled now and then could pass.

**Cause.** A stall was any time by which a part's short sleep ran late. A worker's sleep shares its process with the agents, and every part shares cores with the controllers. So whatever took those threads or cores made its own excuse.

**Fix.** Each keeper and worker reads its product's CPU clock at every sleep. A stall is the product's if that used three quarters of the cores, or of the worker's threads, while it lasted. Such a stall never enters the record.

**Not chosen.** A watch in a process of its own would miss a worker that a busy machine holds up, since Linux favours sleepers. To shorten each stall by the product's share would take some excuse from every run, and make runs on a busy machine fail by chance.

**Left.** A product that would fill the cores, but gets under three quarters of them on a busy machine, still leaves a run inconclusive. So does one that fills a disk, or a worker with over 25 hosts for each thread. No inconclusive run passes.

**Cost.** The bench's protocol is now 5. A run that has too few cores for its controllers fails.

**Test.** `TestAStallThatTheProductCausesExcusesNothing` and `TestAWatchReadsTheProductsUseOfCPU`.
In a trial, the controllers were patched to spin on 40 threads for one second in four, with 10 hosts on three cores. Without the fix, that run was only inconclusive. With it, Bounded wait was broken 148 times.
