# The simulation took a late report for one from before a restore

Found by seed 714 of `TestDisksKeepTheirPromises`. It was a fault of the check, and not of the product.

**How it showed.** A controller was salvaged in a handover, and the source then gave its guest up. A start of that VM succeeded at once, though no guest ran.

**The wrong guess.** The restored log seemed to have kept the VM as running. A trace showed that the restore had cleared that. On real processes, starts just after a restore waited for their guests, whether those had stopped or crashed since the backup.

**Cause.** The source reported its guest after the restore, truly, and only then gave it up. It noticed that at once, but its next report had not reached the log. A start of a VM that is reported as running asks nothing of its host, just as in the moment after a crash. The check allowed for this only while the log had the move, which a restore forgets.

**Fix.** The check allows for it only if a handover has really ended that guest, and the log's report is from after the last restore. Before, it passed any start while a disk was mirrored.

**Test.** Seed 714 passes.
