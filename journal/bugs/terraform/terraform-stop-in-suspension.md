# A stop during a suspension passed for done

Found by a model tester of the clients.

**How it showed.** `stopped = true` gave "No changes", and the resumption started the VM.

**Cause.** A refresh took the suspension's stop for the tenant's wish.

**Fix.** A VM that only the suspension has stopped reads as meant to run, with a warning that it does not. The stop is then planned, and refused.

**Cost.** None.

**Test.** `TestAStopInASuspensionDoesNotPassForDone`.
