# Usage: details

These points are too fine for [the manual's page](../../docs/tenants/usage.md).

## Tenants and periods

A name that no tenant has now means the deleted tenants that had it; otherwise name a deleted tenant by its id.
The command fails for a tenant that neither exists nor has usage in the period.

`TZ` takes a name such as `Europe/Berlin`, or a POSIX rule such as `CET-1CEST,M3.5.0,M10.5.0/3`. With any other value, typed times are refused, and times are shown in UTC with a `Z`.

## What is counted

Of `tenant_labels`:

What the operator has set with `palisade tenant update acme --label customer=4711`, up to 512 bytes. They are the present ones, or a deleted tenant's last.

Of `snapshot_gib_hours`:

The sum over its ready snapshots of each one's whole compressed size, which `snapshot list` shows as `STORED`, rounded up to a MiB. **Data that snapshots share counts once for each.** So 24 snapshots of an idle 10 GiB count as 240 GiB, though the repository holds about 10. A deleted VM keeps its row while it has snapshots.

Hours are measured to the second, so a VM that lives for less may have none, and no name. They count on [the cluster's clock](../../docs/operators/time.md), so no step of a machine's clock changes them. A change is dated by its place in the log, but a host's silence can be dated up to 15 s late in a failover.

Bytes count when the leader collects them, which as a rule is within 10 s. It asks at most ten hosts a second, so a round of 4,000 takes 7 minutes. Hosts keep their counts through an outage.
After about an hour only each hour's sum is kept. A period that does not end on a whole hour of UTC then gets its share by time, as may any period once [the date has been set](../../docs/operators/time.md#the-date), so wait that long before you bill it.

## Gaps

The first record is of release 0.4. Outages of releases before 0.7.0 stay gaps.

A time is unwatched while all the controllers are stopped, or have no quorum for over 15 s. Unless the leader is stopped first, that begins with the last record, up to 10 s earlier, or a minute with over 20,000 VMs.
Each asset gets the lesser of what it held at the two ends, and each VM what its host saw. A VM that has been deleted since gets only the time for which its host saw it run.
If the time is over an hour long and only wall clocks or the operator have told its length, only the hosts' records count, and it stays `untold`. So does a time in which a host was off.

Once a controller has failed for 90 s to record usage, or to keep its copy, `palisade status` names it and the cause, and its metric `palisade_usage_failing` is 1. After three minutes, the time counts as unwatched.

A host can hold a lease from the witnesses while the controllers do not hear it, as in a restore's review. Its VMs then get `unknown_hours` in place of CPU and memory hours.
Each host keeps its own record of what ran. Once the leader has collected that, the same period's report has those hours. Only a time for which no host has a record of the VM stays unknown.

A VM that was moved or created after the backup also gets the review's hours from the host that had it, up to that host's rejoining. Floating addresses are counted as the backup has them.
Until every host has told what it ran then, the report says that some usage may be missing for that time. The API lists such times as `untold`.

A VM has `bytes_incomplete` if its host, or one that it has just left, was not heard or has lost a count. A power cut loses [up to 2 s of bytes](../../docs/guarantees.md#assumptions). An agent that is killed loses none, unless over 128 VMs have ended since it could last write to its disk. A host that never returns, or comes back with an old or empty `data/`, loses all that was not collected.
The leader collects from a drained host at once, and that host's agent waits up to 10 s for this before it stops.

In CSV each line has the period and `gap_hours`, and the gaps themselves go to standard error. A name that a spreadsheet would take for a formula gets a `'` before it.

## The API

A page has up to 1,000 rows, and fewer for a long period. The first has the gaps. Every controller gives the same answer, and one that has yet to copy a part of it says `unavailable`. The Go client has `Usage`.

## Where it is kept

Each controller has all of it in `controller/usage/`, which may be a disk of its own. A new controller copies it from the others, and so does one that finds a file damaged. Each checks one of its files every hour, and deletes those that have 397 days of newer records. A controller that answers cannot be removed until the one that you ask has a sound copy of all its usage. `palisade status` names a controller that is still copying.

A backup has the newest 128 MiB, and names any of that time for which no controller had a sound file.

[The journal](../decisions/usage.md) has the design and its cost.
