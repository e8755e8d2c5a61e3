# After a restore, another tenant took a floating address that was in use

Found by a model tester of recovery, with the case `restore-forgets-floating-rest`.

**How it showed.** A tenant took an address after the backup. After the restore the next tenant was given the same one, and received the first one's callers.

**Cause.** The backup showed the address as never used, and pools are handed out in order.

**Fix.** A restore counts as a use of every free floating address, dated by the end of its hold. That covers pools that the backup lacks too.
VMs get addresses at once, except from a public pool that was added after the restore, which may have been a floating one.

**Rejected, on paper.** To ask the hosts which addresses they had. One that is declared off cannot say, and none knows those that were released lately.

**Cost.** No free floating address can be taken for an hour after a restore, unless the operator shortens the rest.

[Taken addresses](restore-returned-floating-address.md) and [NAT addresses](restore-forgot-nat-addresses.md) needed fixes of their own.

**Test.** `TestAfterARestoreEveryFreeAddressMayHaveBeenInUse`.
