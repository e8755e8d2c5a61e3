# A limited token reached another group's data through a snapshot

The trials of 0.4.0 found it (`reset-gives-forbidden-snapshot`). An owner cloned a snapshot of the group `prod`, gave the clone a clean disk, and put it in the group `dev`.
A token that was limited to `dev` ran `disk reset`, and the clone's export then held `prod`'s data.

A reset makes a clone's disk of its snapshot again, but asked only whether that snapshot still existed. It now asks `readySnapshot`, as `vm restore` and `vm create --from-snapshot` do.

Every other route by which a tenant's token gets data was then read for the same mistake:

| route | what it is held to |
| --- | --- |
| Export, console, console's log, flows, rescue | The VM's groups. Exports and consoles are checked again while they last. |
| Restore, clone, deletion of a snapshot | The snapshot's groups. |
| Import or export of a kept disk | Only operators may. |
| A move that discards a clone's disk | Only operators may, but it has a reset's effect, and follows any host's death. |
| Taking a snapshot | The VM's groups when the snapshot was asked for, which was wrong. |

A snapshot may wait long for its turn, so its instant can come after its VM has joined another group and been given that group's data. A snapshot now gains every group that its VM joins before it is whole.

A move that discards a clone's disk now withholds the snapshot if that disk was not made of it, and a token [could exist](later-token-read-snapshot.md) that handles the clone and not the snapshot. The VM fails and says so, until its owner chooses a disk.
A flag for "its disk was replaced" would be more exact, since a copy between hosts also hides what a disk was made of. But the clones of 0.4.0 would lack it.

These changes are the rule `SnapshotsKeepScope`, so old logs replay as they did. They cost one look-up for each VM that a change edits while any snapshot is being taken.
The tests are `TestAResetGivesALimitedTokenOnlyASnapshotThatItMayUse`, `TestAMoveThatDiscardsAClonesDiskGivesNoTokenItsSnapshotBack` and `TestASnapshotIsOfEveryGroupThatItsVMHadWhileItWasBeingTaken`.
