# A limited token reached another group's data through a snapshot

The trials of 0.4.0 found it (`reset-gives-forbidden-snapshot`). An owner cloned a snapshot of the group `prod`, gave the clone a clean disk, and put it in the group `dev`.
A token that was limited to `dev` ran `disk reset`, and the clone's export then held `prod`'s data.

A reset makes a clone's disk of its snapshot again, but asked only whether that snapshot still existed. It now asks `readySnapshot`, as `vm restore` and `vm create --from-snapshot` do.

Every other route by which a tenant's token gets data was then read for the same mistake:

| route | what it is held to |
| --- | --- |
| Export, console, console's log, flows, rescue | The VM's groups. Exports and consoles are checked again while they last. |
| Restore, clone, deletion of a snapshot | The snapshot's groups. |
| Import or export of a kept disk, a move that discards a clone's disk | Only operators may. |
| Taking a snapshot | The VM's groups when the snapshot was asked for, which was wrong. |

A snapshot may wait long for its turn, so its instant can come after its VM has joined another group and been given that group's data. A snapshot now gains every group that its VM joins before it is whole.

Both changes are the rule `SnapshotsKeepScope`, so old logs replay as they did. They cost one look-up for each VM that a change edits while any snapshot is being taken.
The tests are `TestAResetGivesALimitedTokenOnlyASnapshotThatItMayUse` and `TestASnapshotIsOfEveryGroupThatItsVMHadWhileItWasBeingTaken`.
