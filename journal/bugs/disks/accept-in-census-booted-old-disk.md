# A store that was accepted during a census booted an old disk

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

Suspected by a model tester of guests, and then shown on real processes. No release had it.

**How it showed.** After a restore, the host with a VM's later disk had yet to report. The operator accepted the store of the host with the backup's disk. The VM booted from that, and the later disk was then listed as a plain kept one.

**Cause.** `acceptDisks` trusted every disk with no known successor, though the census had yet to look for one.

**Fix.** It passes over a disk that is still in the census, as snapshots and exports do.

**Cost.** Accepting a store is no way round the census. A VM whose heir then proves to be missing needs the store accepted again, as its problem says.

**Test.** `TestAStoreThatIsAcceptedInACensusBootsNoDiskThatHasALaterOne`.
