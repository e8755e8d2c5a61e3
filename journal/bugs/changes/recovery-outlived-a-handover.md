# A recovery outlived the handover of its guest

Found by `TestCompoundChangesAmongFaults`, in one of 500 seeds. It has not been seen on real hosts: it needs a guest to be reported as running, and moved live, before its disk is reported as made.

**How it showed.** The VM had a whole disk on its new host, and was still marked as recovering from a snapshot that nothing kept from being deleted.

**Cause.** A cold move's switch of disks clears `Recovering`, and a handover's did not.

**Fix.** It does.

**Test.** `TestARecoveryEndsWhenItsGuestIsHandedOver` in `state`.

**Cost.** None.
