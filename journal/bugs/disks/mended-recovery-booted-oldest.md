# After the repository was mended, a recovery booted the oldest snapshot

Found by a test of release 0.6.0, on the real programs.

**How it showed.** One shared chunk was missing, and the recovery stepped back through the whole series. The chunk was put back, and the VM booted from the oldest.

**Cause.** A recovery only stepped back, and only a restore of that very snapshot cleared its damage.

**Fix.** Naming the repository again turns known damage into doubt, and a recovery whose disk is not yet made begins again from the newest snapshot.

**Tests.** `TestARecoveryBeginsAgainFromTheNewestSnapshotOnceTheRepositoryIsMended`.

**Cost.** If nothing was mended, the damaged snapshots are tried once more.
