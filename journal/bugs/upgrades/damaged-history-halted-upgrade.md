# One damaged history halted sound controllers at the upgrade

Found by the test of [the recall of maintenances](upgrade-replayed-without-maintenance.md), which damaged three bytes of one controller's history.

**How it showed.** That controller halted or, if it led first, the other two did. No host was served.

**Cause.** A damaged file passed for the history's end. The replica could not tell that a host was in maintenance, and it alone ended that at the upgrade.

**Fix.** A folder is refused, before it can vote, if its history is damaged and what is left does not say why a host is cordoned. A torn end after the snapshot is no damage.

Sound histories of different lengths [parted in the same way](uneven-histories-halted-upgrade.md).

**Tests.** `TestNoMaintenanceIsPresumedFromADamagedHistory`, `TestAStoredHistoryTellsDamageFromATornEnd`.

**Cost.** A plain cordon has such a folder refused too.
