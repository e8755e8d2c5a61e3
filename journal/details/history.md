# History: details

These points are too fine for [the manual's page](../../docs/tenants/history.md).

## Questions

`--follow` stays with that object if the name passes to another.

`--at` uses the pools, and the addresses of hosts and controllers, of that time.

The leader dates each change as it logs it.

Dates can go back if [the cluster's date](../../docs/operators/time.md#the-date) is set back, so only versions give the true order.
`audit` and the console say where that happens.

`--at` works back from the present, or from a stored copy of a group's rules, so [its cost is bounded](../measurements/history-parts.md) however much the tenant has changed since.

## How much is kept

A change takes about 220 bytes. A 30-minute run in which 29% of the changes created or deleted a VM had the same average. So a region with 5,000 changes and 1,000 replaced VMs a second takes 930 GB a week.

Once the history is full, making room costs each controller [about 30 µs of CPU a change](../decisions/history-sweeps.md), and about four times as much writing as the new entries.

- **By age,** an entry is deleted only once its controller has also been running for that long since it stored the entry. So a wrong clock deletes nothing.
- **Short of room,** the tenants that have most lose their own oldest entries. If a tenant has over half, only it loses any. A tenant with under three quarters of an equal share loses nothing.
  To drop entries, a controller must first write a durable copy of the file without them. `history/reserve` holds about 18 MiB for that copy on a full disk. With no room at all, nothing is dropped.

## Copies and damage

Once a controller has room again, it also copies what it dropped for lack of room.
Damage shows only when a file is read, so a controller reads all its own files before it removes a running controller. With much history, `controller remove` may ask you to run it again.

A damaged index is usually rebuilt. A file with a damaged entry is renamed to `*.damaged`, and its versions are a gap. Of the newest file, a start keeps whatever precedes the damage, if the disk has room to copy the rest aside. Nothing reads or deletes `*.damaged` files.

A backup holds the newest 64 MiB of history, and names any gap in it. A restore shows in every trail. The versions that it skips are *undone*: `audit` names them, but they are no gap, and raise no alert.
`--at` still answers for moments before the backup. It refuses where the history could show what never held: if the backup's history ends before its state, if the backup is from 0.3.0 or older,
or if it is a salvage with changes that may not have been committed.

## History from earlier releases

Release 0.3.0 did not record the addresses of hosts and controllers, and an answer that depends on them then says so.

Entries from before release 0.4.0 have no values.

Files of earlier releases are searched as they are, and each controller indexes them again in the background, newest first.
Until it has, a search by a token's name, or any search of a file from 0.3.0, may fail with `unavailable`: repeat it.
