# A VM's trail did not say who had taken a snapshot of it

A trial of 0.4.0's clients found it (`audit-vm-omits-snapshots`). "take snapshot … of VM db" was in the tenant's trail, and not in `audit --vm db`.

The history finds a record by the VMs that it changes. A snapshot changes none, so its entries named their VM only in words. So did the end of a console session whose VM had been deleted.

A record now lists the VMs that it `Concerns`, and the history indexes those. An empty change of the VM, as a console session records, would not do, since a snapshot outlives its VM.
It costs a few bytes in each such entry. Entries that 0.4.0 wrote are still found only in the whole trail.

The tests are `TestEveryEntryAboutASnapshotIsInItsVMsTrail` and `TestAnEntryIsFoundByTheVMThatItConcerns`.
