# A store was unsealed under a running guest

A known lead, which a test of 0.6.0 reproduced with a `/dev/null` that only root may write.

**How it showed.** `agent unseal-store` succeeded while a guest ran, and its folder was writable.

**Cause.** The store knew a guest only by QEMU's own locks on its layer. QEMU probes for such locks on `/dev/null`, and takes none if it cannot open that. Exports, copies and the ending of runs relied on the same locks.

**Fix.** The agent locks each layer on the descriptor that QEMU inherits, and all those tests see that lock. Unsealing also tries the lock of the file `alive`, which the guests of every release hold. The agent itself cannot use that one, since a test of it would fail a boot at the same moment.

**Tests.** `TestAGuestWhoseQEMUTakesNoLocksKeepsItsStoreSealedAndItsLayerInUse` and `TestAnEarlierReleasesGuestThatHasNotLockedItsLayerKeepsTheSeal`.

**Cost.** None that can be measured.
