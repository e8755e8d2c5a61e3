# Details of the upgrade

These add to [the manual's page](../../docs/operators/upgrade.md).

## The bridge

Each controller finds its old folder and runs the **bridge**, a second program that holds the rules of the earlier releases. The API does not answer meanwhile.

1. The voters' bridges commit what is left of the old log, and end it.
2. Each writes its state to `data/handover`, and waits until every voter has the same digest of that.
3. Each controller imports its handover, and starts a new log. `palisade audit` shows that as "finish the controllers' upgrade".
4. The old log stays in `data/before-0.6` until every voter has caught up with the new one, and is then deleted.

You can start the old release again only while the bridges have not ended the log, as when the bridge is missing on every controller. After that it crashes at its start, and changes nothing.

The upgrade also replaces [the tunnel's secret](../../docs/operators/network.md#the-tunnels-secret), so a machine that has left the cluster cannot send into it.

## Maintenances of 0.4.0

After a host's maintenance, a restart of release 0.4.0 could undo a change that it had confirmed, or carry out one that it had refused. That leaves no mark in the state, and an upgrade to 0.5.0 did not always find it.
So the upgrade goes on by itself only if the history covers all of the cluster's time on 0.4.0, and shows no maintenance there that a controller's restart followed. History is kept for 90 days by default, so it may simply have expired.

Otherwise the controller stops before it changes anything. A cluster that began on 0.5.0 has nothing to clear.

The bridge also compares a folder of 0.4.0 with its history, which takes longer the more history there is. It exits, and changes nothing, if it finds a difference, if a restart gave clients another state, or if the history of a cordoned host is damaged. No flag accepts that.

At an upgrade, a host whose cordon is older than the first leader's history counts as in maintenance, until `host uncordon`.

## Stores

`status` names a host that refused a bare mount point, or whose disks may grow to more than it holds. [Disks](../../docs/operators/disks.md#room-on-a-host) says what to do. Folders that an earlier release had set aside are now [kept disks](../../docs/operators/disks.md#kept-disks).

## Tokens and backups

Until then they work, but one is suspended as soon as an older token that could have made it is revoked. In a restored cluster, a suspended one stays listed once it is resumed, until you keep it.

The backup keeps its version, its date and its doubts. If its history cannot [clear the time on 0.4.0](../../docs/operators/upgrade.md#uncleared-tenants), `restore` names the tenants and refuses `--resume-all`.
