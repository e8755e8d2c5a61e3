# A restore booted a discarded disk whose host had heard of the discard

Caused by [a fix](unmade-heir-held-vm.md), and found by a model tester as `heard-discard-boots-old-disk`. No release had it.

**How it showed.** A stopped VM's disk was discarded. Its host heard that, and was off when the VM next ran. After a restore, with the new host declared off, the old disk booted.

**Cause.** The host had been told of no heir, since the new disk was not yet made.

**Fix.** That fix is undone.

**Test.** `TestADiscardedDiskHasAnHeirBeforeThatIsMade`.
