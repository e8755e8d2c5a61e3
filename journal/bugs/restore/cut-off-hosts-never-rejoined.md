# Hosts that were cut off before a restore never rejoined

Found by the simulation, with seed 3110283.

**How it showed.** Three hosts of four reached the controllers only through the fourth, a witness. The cluster was restored, that witness went, and the cut ended. Two minutes later the three had not rejoined, so the restore's hold never ended. They went on vouching for each other under the old policy.

**Cause.** A host that is cut off sends its pulls through witnesses, until an answer comes direct. After a restore no answer can be opened before a pull has brought the new epoch. A witness of the old epoch cannot hand that pull's parts on either.

**Fix.** While its keys are of a newer epoch than its tables, such a host sends every second try direct. It does not send them all so, since its datagrams may really be cut, and its witnesses may have rejoined.

**Test.** `TestHostsThatWereCutOffRejoinAfterARestore`.
