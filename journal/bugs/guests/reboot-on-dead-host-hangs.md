# A reboot on a dead host answered only at its timeout

Found by a model tester of the core, after 0.3.0.

**How it showed.** The host's lease was lost after 5 s, and the request got `vm_failed` after 30 s.

**Cause.** The wait ends with the host's last session. Waiters were woken only when the host ceased to be live, which is at the fence, or when a VM had been reported running.

**Fix.** Every change of a host's sessions wakes the waiters of its tenants.

**Test.** `TestTheEndOfAFencedLeaseWakesThoseWhoWaitForItsVMs`.

**Cost.** Those waiters are tested once more for each such change.
