# Histories of different lengths halted controllers at the upgrade

Caused by [the recall of maintenances](upgrade-replayed-without-maintenance.md), and found by a model's reading of it. No release had it.

**How it showed, and its cause.** Each replica kept the maintenances that its own history proved. Their fingerprints then differed, and no host was served.

**Fix.** The command that finishes the upgrade lists the hosts in maintenance. Only the leader proposes it, since its log is whole, and it lists those at that log's end, which it may be yet to apply.

**Rejected, on paper.** To end every maintenance at the upgrade lets VMs start on a host that is being patched. To log the list afterwards leaves a gap, and races with the operator.

**Cost.** A plain cordon that is older than the leader's history becomes a maintenance.

**Tests.** `TestHistoriesOfDifferentLengthsAgreeAtTheUpgrade` and `TestTheLeaderAloneSaysWhichMaintenancesOf040Last`.
