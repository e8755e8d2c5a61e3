# After `resume-guests`, live moves failed because the host "is shutting down"

Found by a model tester of moves.

**How it showed.** A guest ignored `agent stop-guests`. After `resume-guests`, each live move copied it and then failed.

**Cause.** The mark `halted` stayed in the guest's folder until its next boot. It also hid any later crash of that guest.

**Fix.** Once the host's own mark is gone, the agent turns a running guest's mark into an ignored press, which ends after 15 minutes like any other.

**Test.** `TestAHostsShutdownThatIsCalledOffLeavesOnlyAnIgnoredPress` in `qemu`.
