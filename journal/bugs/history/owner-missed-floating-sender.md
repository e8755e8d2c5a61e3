# `owner` left out a VM that still sent from a floating address

Found by a model tester of release 0.4.0, with real packets. The audit had skipped such packets.

**How it showed.** An address was moved while its VM's host was cut off. That VM sent from it for 5 s more, and `owner` named only the next holder for that time, with no gap.

**Cause.** A tenure ended at its change's commit.

**Fix.** A VM's tenure ends when the history says that the change was enforced. A search also looks for losses of the address that were pending at its start. The question about one moment names such a VM too, in the new field `doubt`. The audit no longer skips those packets.

**Test.** `TestAVMHasAnAddressUntilItsLossIsEnforced`.

**Cost.** A question reads up to 42 more records and their confirmations.
