# After a second restore, a copied-over guest fails one more start

**Found by** a model tester of the core. **It is open,** with no test, and no fix was tried.

**How it shows.** A backup is restored, a guest is rebooted, and the same backup is restored again. A copy over the running guest then crashes it, as it should. After a stop and a second copy, the first start still fails, for 8 of 14 guests. The next one works.

**Cause.** Each restore adds a random jump to the guest's boot number. If the new number is below the one that crashed, the log does not count that crash as shown.
