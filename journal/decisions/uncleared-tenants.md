# A history must clear the time on 0.4.0

## The problem

A snapshot of 0.4.0 forgot which hosts were in maintenance. A controller that loaded one replayed its log to another state than clients had been told of, and could save that.
The upgrade to 0.5.0 compared the state with the history, and went on if it found no difference. So a cluster whose records were gone passed as sound (`altered-state-upgrades`). Even with records, the comparison had three known blind spots.

## What cannot be fixed

Take two clusters. In one, a restart carried out a refused rule. In the other, the tenant added the same rule a moment later, and it was accepted. Once the history of those versions is gone, both have the same files, so no check can tell them apart.
The product can only refuse to guess. [The guarantees](../../docs/guarantees.md#assumptions) state what is left: the operator reviews the tenants that are listed.

## Options

| option | verdict |
| --- | --- |
| Close the comparison's blind spots one by one | Rejected. It can find a change, and can never prove that there was none. It stays, since what it finds is certain and no flag should accept it. |
| Stop for any maintenance on 0.4.0 | Sound, but it stops every operator who followed the advice not to restart. |
| Go on only if the history has all of that time, and the ledger shows no controller's start between the first maintenance and the end of that time | Chosen. It rests on two recorded facts. |
| List only the tenants that had a VM on the maintained host | Rejected. A change that goes another way moves the ids, addresses and placements of all that follow. |

A follower can also forget by loading the leader's snapshot, with no restart. It then differs from the others, and the voters' digests show that.

## Finding that time

Only a snapshot needs clearing, since a log replays exactly. A state of 0.5.0 does not say where it began, but every upgrade and every restore of an older backup has set the ledger's `ReloadAt`. Where that is zero, the cluster was born on 0.5.0, and no history is read.
Otherwise the bridge walks back from that version. Each record with a `Lag` was written by 0.5.0, and moves the end earlier. The walk stops at the upgrade to 0.4.0, or at version 0. Tenants whose creation is recorded after the end are not listed.

A halt also sets `ReloadAt`. So a cluster that was born on 0.5.0, has had a halted controller, and has lost the first file of its history is stopped for no need. The same goes for one that skipped 0.4.0 and has lost the record of that. Nothing else in their files tells, and the cost is one command.

The former keys of a witness, which 0.4.0 also forgot, cannot be recovered. The upgrade replaces the tunnel's secret instead, and its hold waits out the old panel.

The test takes clusters through seven courses of releases, restores and halts, and removes and damages each file of their histories in turn.
