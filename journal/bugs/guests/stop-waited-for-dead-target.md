# A stop or a reboot waited in silence for a guest that had left for a dead host

Found by `TestMishapsBreakNoPromises`, in the simulation of disks.

**How it showed.** The owner rebooted a VM during its handover, and the target then lost power. The move failed with its cause, but the reboot only ever timed out.

**Cause.** Only the requests that had asked for a move, or that a cold one held up, were told of its trouble. The VM's own host was up, so nothing else gave a cause.

**Fix.** Once a guest has left, every request that waits for its VM gets the move's trouble. The request still takes effect if the target returns.

**Cost.** None.

**Test.** That simulation, and `TestAStopSaysThatItsGuestHasLeftForADeadHost` in `state`.
