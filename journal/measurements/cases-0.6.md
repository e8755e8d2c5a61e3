# The cases of earlier bugs, on 0.6

The reviews of earlier releases left 261 scripts, which are kept outside this repository. Each builds a cluster in namespaces of its own, and fails if one known or fixed bug shows. This was their first whole run on 0.6.

They ran eight at a time on 4 cores, of a machine whose 32 had a load of 50 to 100. Guests were emulated, and the clusters' folders were in memory. The cases' controls, which leave each trigger out, were not run.

| commit | the cases | passed | said that their bug shows | could not run |
| --- | --- | --- | --- | --- |
| d2f2b79b | unchanged | 243 | 3 | 15 |
| e534515c | with the patch, nine at a time, at a load of up to 213; `userspace-verdict-stalls-host`, `neighbour-delays-revocation` and `fast-link-stays-slow` were left out | 256 | 1 | 1 |

For part of both runs `/dev/null` was writable only by root, so guests held no locks on their images.

None of the first run's 18 shows its bug. Fifteen met a planned change that has its step in the changelog, and pass with [this patch](cases-0.6.patch). The other three pass unchanged.

## What did not pass unchanged

| case | first run | why | what it does now |
| --- | --- | --- | --- |
| `private-name-sent-upstream`, `lost-query-demotes-resolver`, `outage-stalls-operators-names`, `refused-name-said-not-to-exist` | not run | Hosts forward a name under `.internal` only if its zone is delegated. | It runs `network set --dns-zones corp.internal`. |
| `full-store-in-move-corrupts-guest`, `paused-guest-pins-scratch` | not run | The seal kept the script from filling the store. | It lifts the seal in a private mount namespace, as the manual says. |
| `read-only-store-traps-vm` | not run | A read-only mount over a store no longer reaches the agent. | An error makes a real ext4 read-only, which may also pause the guest. With `--inodes`, where the guest runs on, it passes too. |
| `restore-then-start-deletes-disk`, `audit-hides-erased-disk` | not run | A VM whose disk is discarded stays off. | It resets the disk before the start. The second reads the trail before that reset. |
| `discard-keeps-old-disk` | not run | The same | It puts `reset_disk` and `start_vm` after `move_vm` in one change, as the changelog advises. |
| `image-url-cannot-be-mended`, `kept-guest-blocks-its-vm` | bug | The same: each took a VM that is off for its bug. | It resets the disk, and starts the VM. Without that, the second's move ends once the old guest has had its minute to obey, and names that guest. |
| `tf-blocks-over-quota-lifted`, `tf-blocks-owner-change-lifts-others`, `tf-blocks-update-lifts-unplanned` | not run | No `palisade_blocks` can be made. | It uses `palisade_blocklist`. |
| `usage-bills-dead-hosts` | not run | Its power cut finds guests by their disks' paths, which under the seal begin at the root of their file system. | It passes unchanged with its folder on the root file system. |
| `neighbour-delays-revocation` | bug | The cores were shared with seven to ten other cases. The neighbours made 37 applies, and 6 of 102 revocations took over 250 ms, the slowest 449. | Alone on those cores, the neighbours made 194 applies, and the slowest of 172 revocations took 163 ms. The limit `starved-controllers` covers the first run. |
| `userspace-verdict-stalls-host` | not run | Both its checks held, but it made only 1,040 of the 1,500 changes that it needs. | It passes alone. |

## Passes that proved too little

We read the ends of the passing cases' logs, and ran these again. All passed.

| case | what was lacking | the second run |
| --- | --- | --- |
| `maintenance-misses-arriving-guest`, `old-copy-boots-after-clean-shutdown`, `replay-lets-revoked-packets-pass`, `re-enrol-blanks-guests` | They too find guests by their disks' paths. | It had its folder on the root file system. |
| `power-cut-loses-base-image` | For that reason its power cut spared the guests. | The patch ends them. |
| `second-restore-boots-blank` | It read the mark of the boot before the restore. | The patch waits for the next boot, which has the data. |
| `fast-link-stays-slow` | The bench counts nothing as late on a machine that cannot keep time. Its p99 was 499 to 1,398 ms. | Alone, p99 was 60 to 61 ms and the slowest change took 89, where 0.5.0 had a p99 of 198 to 362. |

`tf-joins-before-revocation` passes because the plan warns. Packets still get through with separate resources, as [the manual](../../docs/tenants/terraform.md#separate-groups-and-rules) says.

## What was found

The adapted `full-store-in-move-corrupts-guest` passed, but its log showed [a wrong answer](../bugs/guests/full-store-in-move-corrupted-guest.md): each of five moves that succeeded was said to have failed. With the fix, none of four was.
A move off a store with no free inode blamed a shutdown or the network. Its message now names the store too.

In the second run, `read-only-store-traps-vm` stopped in its set-up: `--accept-store` was confirmed, and the host then refused its new store. The log took any report of a store for the answer to an acceptance, even one that the host had made before it heard of that, about the store that was to be replaced.
That cause comes from reading, and `TestAReportFromBeforeAnAcceptanceDoesNotUseItUp` shows it. A report now repeats the acceptance's version. The case then passed.

In that run `block-list-stalls-controllers` had a revocation of 510 ms, and allows 500. Its lists took 0.5 to 0.8 s each and did not get slower, as they would with its bug. The slowest revocation took 220 ms in the first run, and 10 ms alone.

## The bugs of 0.5.0 that its known issues lacked

The review of 0.5.0 listed these. We ran each case and test below, and read most of the tests.

| severity | bug | what shows that it is fixed |
| --- | --- | --- |
| loss | The purger deleted a log in use. | `reopened-log-is-purged`, `TestOnlyASnapshotDeletesSegments` |
| leak | An apply joined a group before it narrowed its rule. | `tf-joins-before-revocation`, with the warning above |
| leak | Customers had to trust the cluster's authority. | `TestEveryControllerShowsTheOperatorsCertificateAndConfigFilesKeepWorking`. The manual forbids the import. |
| wrong | A VM booted blank after `--discard-disks`. | `TestAVMWhoseDataIsDiscardedStaysOffUntilItsOwnerActs`, and five cases above |
| wrong | A tenant's deletion hid its kept disks. | `TestATenantSeesItsKeptDisksAndItsDeletionNamesThem` |
| wrong | The console read times in its own way. | `TestTheConsoleReadsTimesAsTheCommandLineDoes` |
| wrong | A sweep left versions behind. | `TestASweepIsNeverConfirmedWhileAVersionRemains`, and `versioned-bucket-keeps-deleted-data` on SeaweedFS. Neither uses MinIO or Google's buckets. |
| wrong | A rotation changed tokens' makers. | `rotation-blames-operator` |
| wrong | `explain` and a probe differed on `palisade up`. | `TestOnATrialClusterExplainAgreesWithAProbeOfAFloatingAddress` |
| wrong | The trail had a change of nothing. | `TestAListWithCopiesOfABlockLeavesNoEntryWhenItIsRepeated` |
| wrong | The DO bit, and Amazon's name | `TestTheHostsOwnAnswersEchoTheDOBit`, `TestAmazonIsCalledByTheNameThatWasGiven` |
| drop | An extended block outlasted its end. | `extended-block-outlasts-its-end` |
| drop | Names that shift stuck in Terraform. | `TestNamesThatShiftAreAppliedByAPolicyAndRefusedInThePlanOtherwise` |
| drop | A public list cut a tenant's VMs off. | `TestAPublicListThatCoversTheTenantsVMsIsRefusedUnlessAskedFor`, `TestAListThatCoversTheTenantsVMsIsRefusedUnlessAskedFor` |
| drop | Overload fed itself. | This is fixed in part, and we did not run it. See [`packed-turnover`](../decisions/amendments.md) and [`crowded-renewals`](../decisions/own-path.md#measured). `floods`, `large-zone-return` and `lapse-while-loading` are known issues. We found no run on 0.6 of `kestrel-x5` on one machine, in which 0.5.0 lost 19,202 leases. |
| time | A fast link stayed marked as slow. | `fast-link-stays-slow` |
| time | A neighbour's grant waited for a large change. | `TestAChangeIsConfirmedWhileItsHostTakesInANeighboursLargeOne`, in the simulation. We did not repeat the run on kernel hosts. |
| time | A lost object held a snapshot up for 60 s. | `lost-object-ends-snapshots` |
| | Published files were refused. | `TestListsAndBlocksReadPublishedFilesAlike`, on samples of their forms |
| | The console's smaller faults | The five tests in its `absent_test.go` and `layout_test.go` |

`api-flood` is still a known issue. The slow replacement of a controller was [probably a script's loop](../bugs/log/slow-replacement-was-a-script.md).
