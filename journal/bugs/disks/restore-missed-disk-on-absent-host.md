# A restore booted an old disk if the later one's host was absent

**Superseded** in 0.6.0 by [notes of switches](../../decisions/switch-notes.md). What remained is fixed, since other hosts note a switch for one that cannot. The rest of this page describes 0.5.0.

Found by the simulation of disks, whose checker excused it after [the census](restore-booted-old-disk.md) was added.

**How it showed.** A VM was moved cold, and its source never heard of the switch. After a restore from before the move, the target was declared off, or was not in the backup. The old disk booted.

**Cause.** Only the target knew of the later disk.

**Fix.** The source notes the copy as its disk's *heir*: before the last frame of a cold copy, and before [the last of the memory](unfinished-move-held-vm.md) of a live one. A host also notes the heir of a disk that it is told to keep. It forgets an heir once the log has called that move off.
The note counts only in a census. A disk whose heir no host reports stays off, until that heir or a later disk is reported, a guest is found running on it, or the operator accepts the store.

**Rejected.** A verdict, as in a live move. That keeps the disk off by itself, so every cold move that is called off would need an order to reclaim it, and a copy that ended during the controllers' outage would fail its VM though the census shows that it never ran.
Holding every VM while any host is absent would make one dead host stop them all.

**Cost.** A move has one more sync. The hosts' protocol has three more fields. A VM is held in vain if its source was away from a move's failure until after a restore, and the copy is gone.

**What remains.** A read-only store takes no note, and must not trap its VMs. A host that has been away since its disk was discarded knows nothing. If the later disk's host is absent too, no machine that can be asked knows of that disk.

**Tried for that.** A prototype let a host that is declared off go on owing its census. The old disk then stayed off, but so did every guest that was off, in the whole cluster, until the dead host was removed. That removal would be the same word as the declaration, and would boot the same disk. It also did nothing for a host that the backup lacks.
The hosts that can be asked hold the same files as if the VM had never left, so no rule can tell the two apart. A fix needs a third machine to store each switch of disks before it is confirmed.

**Tests.** `TestARestoredDiskStaysOffWhileItsHeirIsMissing`, `TestAHostKeepsADisksHeirForAsLongAsItMayMatter` and `TestBothEndsOfAWholeCopyNameTheOther`. The simulation now excuses only the read-only source.
