# No test rolled a patch release through a cluster

**Found by** a review of what 0.4.0 weakened.

**How it showed.** The manual promises that a patch release is installed a machine at a time with no packet lost. The test of that went when minor releases stopped rolling.

**Cause.** It upgraded from 0.3.0, and no patch release of 0.4.0 existed to take its place.

**Fix.** The next patch release is now built from the same source with another number. That covers installing the package under running daemons, clients and nodes of both releases side by side, and the restarts. It cannot cover a change that a real patch brings, so the first real one should take its place.

**Test.** `make test-rolling`, which CI runs.
