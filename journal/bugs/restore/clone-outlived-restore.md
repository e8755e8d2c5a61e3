# A cloned witness let a lease outlive a restore

[Bug 24](../../bug-numbers.md), its first half. Known: the simulation found it (seed 900056024), and 23d8dfb made it an assumption.

**How it showed.** The only witness was cloned and cut off. After a restore its clone joined and ended the hold, while it vouched for itself in the old epoch, and passed what had been revoked.

**Cause.** The hold waited for a join of each host, from any machine. But a seat is a machine at an address, and the restore forgot the seats.

**Fix.** A restore keeps the backup's panels. A seat leaves one by a join from its own address, or by `declare-off`. While the rest are a majority, their hosts stay awaited, wherever else they have joined from.

**Tests.** `TestClonesOfMostWitnessesDoNotEndAHold`. The simulation's seeds again restore whatever has been cloned.

**Cost.** If most witnesses have changed their address since the backup, the hold lasts until enough are stopped and declared off. One field in a snapshot.

**What is left, and why.** A backup knows no seat that was given after it. If clones that it has never seen won most seats, are cut off, and their originals were off meanwhile,
then every machine that the new controller can hear is just as if there had been no clone. Only an end to vouching could stop those, and outage-proof traffic forbids that.
They are like hosts that were enrolled after the backup, which the manual has the operator power off first.
