# A detachment during a restore's rest left no entry in the trail

Found by a test of [the rest of floating addresses](restore-returned-floating-address.md) on real processes. That fix caused it.

**How it showed.** `floating detach` kept a resting address from returning to its VM, and `audit` did not say who had done that.

**Cause.** The change altered no VM, and so passed for one with no effect. The test that holds each stored field to the trail listed the return as bookkeeping.

**Fix.** A record lists the addresses that will no longer return: for a detachment, for the VM's deletion, or since the VM has got another address. The return is held to the trail after every command of every test.

**Cost.** One more field in a record.

**Test.** `TestWhatKeepsARestingAddressFromItsVMIsRecorded`.
