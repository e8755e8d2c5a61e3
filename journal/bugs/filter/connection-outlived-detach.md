# A connection outlived the detachment of its floating address

The second half of [bug 23](../../bug-numbers.md). Found by a model tester of the connectors.

**How it showed.** An address was detached, and attached to the same VM again. The old connection went on, and delivered what had been sent meanwhile.

**Cause.** A record named the address, and was only ignored while the VM lacked it.

**Fix.** `Set.Detached` says which attachments an update ends, even if it makes them again, and both filters then remove those records. The kernel filter does so before the commit and after it, [by counting it in the room](detach-stalled-host.md).

**Test.** `ADetachedAddressComesBackWithNoFlows` in the suite of both filters: the two changes apart, in one update and in a snapshot, and reloads that must end nothing. The mutant `floating-flow-comes-back`.

**Cost.** A host whose VMs use floating addresses reads each update's edits once more.

**A host that missed both changes** saw no detachment, since a snapshot forgets what lies below its floor. Now the state notes the version that attached each address, and every answer with
snapshots has those of the host's VMs. An attachment that is newer than the head at which the filter last held the tenant ends the older one's flows. Versions jump ahead at a restore, so that holds across epochs.
`AMissedDetachmentEndsItsFlows` in the suite and `TestASnapshotEndsTheFlowsOfADetachmentThatItsHostMissed` in the simulation show it, and that other snapshots end nothing. So do the real programs, with an agent that is paused for 90 s. The mutant `floating-detachment-missed`.
It costs a field in the address's record, written once all controllers are upgraded, and one in the answer, which agents of 0.3.0 ignore.

**Before the revision** no such version is noted, so a snapshot hid both changes, and a dark host may be given one in place of its backlog. Found by a model's review.
For an address that has none, an answer now gives the version at which its VM last changed, if the host misses that tenant's edits. `TestAResetTellsOfADetachmentFromBeforeTheRevision` shows it.
So any edit of that VM which a host misses ends the connections of an address that was attached under 0.3.0. A controller of 0.3.0 still tells nothing.

A missed quarantine, or a revocation and regrant, is not of this kind. Those promise that nothing passes while they hold, and not that connections end. Such a host is dark meanwhile, and on one that heard of both the connection goes on too.

**A host that was still loading the tenant** missed both too, if they came after the snapshot was made: its head had passed them. A load's edits now count from the head at which the tenant was last held.
`ADetachmentDuringALoadEndsItsFlows` shows it. Found by a model's review of the fix.

**A new kernel agent** cannot know the attachments of a tenant that its filter does not hold, nor what 0.3.0 had detached, as a model tester of the packet path found.
So it ends the floating flows of each VM that has no such address in force. `TestADetachmentThatANewAgentMissedEndsItsFlows` shows it.
That costs those connections if an agent restarts while it loads their tenant, or during a restore's hold. They pass nothing meanwhile in any case.

**Rejected.** To put the attachment's version in the record: a snapshot forgets versions below its floor, so a reload would have ended every connection.
