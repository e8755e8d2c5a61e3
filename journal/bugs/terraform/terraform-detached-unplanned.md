# A saved plan took an address from a VM that it had not shown

Found by a model tester of the clients.

**How it showed.** A plan detached a floating address from one VM. The address was moved to another, and the apply detached it from that.

**Cause.** The update did not compare the address's VM with the state's.

**Fix.** It does, and fails if a third VM has the address. That costs no request. A move between its read and its write still goes unseen.

**Test.** `TestASavedPlanTakesAnAddressFromNoVMThatItDidNotShow`.
