# With QEMU 10, no guest started

Found by a test of 0.6.0 with the QEMU of Debian's backports.

**How it showed.** Every start and renewal failed with "Failed to find file descriptor with matching flags=0x4002". `upgrade-check` had passed.

**Cause.** The command line asked for `cache.direct`, and the agent opened the layer without `O_DIRECT`. QEMU 7.2 sets that flag on the descriptor. Later ones take only a descriptor that has it. The check tried whether a file opens with the flag, and never QEMU.

**Fix.** `store.OpenLayer` opens each layer, a rescue's too, and the node's option is its answer. `upgrade-check` has the machine's QEMU make a paused guest through the agent's own `launch`, with blank disks and a tap in a namespace of its own.

**Tests.** `make test-new-qemu` runs the guests' tests with that QEMU. `TestTheTrialOfQEMUStartsTheRealCommandLineAndLeavesNothing`.

**Cost.** `upgrade-check` takes some 0.4 s longer, and has a temporary folder in the agent's meanwhile.
