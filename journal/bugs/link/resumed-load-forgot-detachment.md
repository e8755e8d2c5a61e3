# A connection outlasted the detach of its floating address

Found by a review of the rollout, on a host whose link had 300 kbit/s.

**How it showed.** A tenant detached a floating address and attached it again while the host had shed it. The tenant was shed a second time during its load, and another tenant deleted a VM on that host. The old connection then carried data, though the detach was confirmed.

**Cause.** A snapshot hides a detach below its floor, so the answer to a pull said since when each address was attached. That came beside the snapshots, for the whole host. A load that was resumed kept its snapshot, and not that word.

**Fix.** Each tenant's attachments travel in its own `Catchup` and `Load`, as its last rename does. A table cannot be loaded without them.

**Cost.** The field has moved within the answer to a pull, which the protocol of 0.7 covers.

**Test.** `TestAResumedLoadStillTellsOfADetachmentThatItsSnapshotHides`, and the mutant `resumed-load-forgets-detachment`.
