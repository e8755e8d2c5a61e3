# A restore let a deleted tenant's id be issued again

**Found by** a test on the real programs: 3,000 tenants were deleted, the cluster was restored, and the 41st new tenant of one run had an old id. It read the former's trail and usage, and the operator's bill had those rows under its labels.

**Cause.** Ids are a permutation of a counter, keyed by the epoch, so they were unique only within one epoch. A tenant's has 24 bits. Groups, lists, domains, hosts, VMs and tokens had the same fault, with more bits.

**Fix.**
- The state keeps its former epochs. `change.Issue` inverts their permutations, and skips any id that one of them gives up to the present counter and 1/256 of the ids beyond. That margin, 65,536 tenants, is for the history that the restore undid.
- 0.6.0 kept no former epochs, but each sheet of usage names its own. The leader logs those that the state lacks. That also covers a lost history whose sheets are copied in.
- 0.6.0 may have given an id twice already. So a live tenant's history begins after any deletion of its id, and its usage leaves out rows under another tenant's name. It is shown no kept disk that is older than itself.

Keeping one key and moving the counter on at a restore was proposed. Two restores of one backup would then issue the very same ids.

**What remains.** An epoch that neither the state nor a sheet names cannot be avoided: one that ended before the oldest sheet and before 0.7.0, or that of another restore of the same backup. Where 0.6.0 gave both the id and the name again, the usage of the two is not told apart. A disk that a host finds only after its tenant's id was given again is listed for the new tenant, which sees its id and size, and cannot read or delete it (`TestKnownASecondRestoreOfOneBackupGivesATenantAStrangersKeptDisk`).

**Tests.** `TestNoIDIsIssuedAgainAfterARestore`, `TestTheStateLearnsOfEachEpochThatHasWrittenUsage`, `TestATenantReadsNothingOfADeletedOneWithItsID`, `TestATenantIsShownNoKeptDiskThatIsOlderThanItself` and `TestATenantIsNotBilledForADeletedOneWithItsID`.

**Cost.** One more permutation for each id and former epoch. In a cluster that has been restored, each read of a tenant's history makes one more lookup in the older files. The settings and the commands gain a field.
