# Forgotten vouches lengthen a wait

Found by the simulation, in one seed of about 15,000.

**How it showed.** A witness died. A second one rebooted 1.2 s later, and a third lost its filter a second after that one was back. Three of the five were up throughout, and revocations waited 6.5 s, where the bound is 5.25 s.

**Cause.** The leader was right, and the promise said too much. A witness notes its vouches in its filter, so a new filter counts as having vouched until its start.
The silent witness may only be cut off. With its own vouch and the two that are forgotten, it would hold a lease until 5 s after the second witness went down.

| option | why not |
| --- | --- |
| Take a witness's last report as its last word | It may vouch between that report and its reboot. The mutant `reboot-forgets-vouches` shows the lease that then outlives its session. |
| Sync a note to disk before vouching | A slow or full disk would then stop the vouches that keep traffic flowing, and an old copy of the disk would make a confirmation false. |

**What changed.** Bounded wait states the case. The simulation records a vouch at the last time when most of a panel may have given one that none can report, which it finds from the faults and the filters' starts.
The checker holds the wait to 5.25 s from there, as after any vouch. `TestAWaitCountsFromWhenMostWitnessesMayHaveVouched` scripts it.
