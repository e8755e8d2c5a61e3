# `controller remove` took the only sound copy of some usage

Found by a model tester of the operator's tools.

**How it showed.** One byte had rotted in a sheet of the controller that stayed. The other was removed and erased, and those hours were gone.

**Cause.** The check compared only the files' names, and took a controller that did not answer in time for one that had nothing.

**Fix.** The controller first reads all its sheets. One that runs and does not answer cannot be removed.

**Test.** `TestADamagedSheetOrASilentPeerCountsAsALack` in `usage`.

**Cost.** A removal waits until all the usage has been read.
