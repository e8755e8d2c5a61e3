# A start may succeed on a report from before a restore

Found by seed 714 of `TestDisksKeepTheirPromises`. **It is open, and has not been tried on real processes.**

**How it showed.** A controller was salvaged in a handover, and the source then gave its guest up. A start of that VM succeeded at once, though no guest ran.

**Likely cause.** The restored log still had the VM as running, so the start asked nothing of its host. The simulation confirms changes without waiting for hosts to rejoin. In the product the window may thus be only from a host's rejoining to its first report, or be closed.

**Test.** `go test ./internal/lab/sim/disks -run TestDisks -seed 714` fails.
