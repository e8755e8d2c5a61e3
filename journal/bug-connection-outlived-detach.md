# A connection outlived the detachment of its floating address

The second half of bug 23. Found by a model tester of the connectors.

**How it showed.** An address was detached, and attached to the same VM again. The old connection went on, and delivered what had been sent meanwhile.

**Cause.** A record named the address, and was only ignored while the VM lacked it.

**Fix.** `Set.Detached` says which attachments an update ends, even if it makes them again, and both filters then remove those records. The kernel filter does so before the commit and after it, [by counting it in the room](bug-detach-stalled-host.md).

**Test.** `ADetachedAddressComesBackWithNoFlows` in the suite of both filters: the two changes apart, in one update and in a snapshot, and reloads that must end nothing. The mutant `floating-flow-comes-back`.

**Cost.** A host whose VMs use floating addresses reads each update's edits once more.

**Left.** A host that hears of neither change until both have left the window, and then loads a snapshot, sees no detachment. To tell it, a VM's entry would have to name the attachment, which agents of 0.3.0 could not read.

**Rejected.** To put the attachment's version in the record: a snapshot forgets versions below its floor, so a reload would have ended every connection.
