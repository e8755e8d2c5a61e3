# Bugs

A page is marked as superseded if the design that it describes has since been replaced. [Known issues](../../docs/known-issues.md) lists the bugs that are open.

## api

- [Another application's access token signed in](api/access-token-signed-in.md)
- [Applying an unchanged policy failed for an earlier VM](api/apply-took-a-vms-failure.md)
- [An empty set, and the zero time, passed for absent ones](api/blank-set-and-zero-time.md)
- [Two blocks given as arguments became one](api/block-arguments-merged.md)
- [A block that came just as the clocks stepped back was lifted early](api/block-at-step-back-lifted-early.md)
- [Block lists were read by guessing](api/block-lists-misread.md)
- [Plain lists of blocks were refused, and some columns were ignored](api/block-lists-refused-or-overread.md)
- [One block in an unusual order became two wide ones](api/block-words-split.md)
- [A tenant's edits held off the deletion of its VM, and of itself](api/busy-target-was-never-deleted.md)
- [Reads, merges and checks outside the log](api/checks-outside-the-log.md)
- [A command fails though its retry learns that it took effect](api/cli-fails-on-already-applied.md)
- [The Go client missed two ways for a write to be in doubt](api/client-missed-two-doubts.md)
- [A clock that was set back revived an expired token](api/clock-set-back-revived-token.md)
- [Steps of the clocks ended good tokens](api/clock-steps-ended-good-tokens.md)
- ["Load the latest" dropped a rule's typed life](api/console-dropped-typed-life.md)
- [A life that was typed and erased made a rule permanent](api/console-erased-life-dropped-end.md)
- [The console said that a lift ended all blocking of an address](api/console-lift-said-unblocked.md)
- [A form lifted a quarantine that it had not shown](api/console-lifted-later-quarantine.md)
- [The console lost what was typed in a form](api/console-lost-typed-text.md)
- [The console restored over a disk that had changed](api/console-restored-over-a-change.md)
- [Small wrongs of the console](api/console-small-wrongs.md)
- [`vm flows` called a cut connection established](api/cut-connection-shown-established.md)
- [A cut-off controller gave every new client a date that the others refused](api/cut-off-controller-gave-old-date.md)
- [A dead controller hid the others' reason for a refusal](api/dead-endpoint-hid-refusal.md)
- [A write that took effect got a refusal](api/done-but-refused.md)
- [A dry run said nothing of blocks](api/dry-run-hid-blocks.md)
- [A listed rule whose time had passed still counted](api/ended-rule-still-counted.md)
- [A write failed over, and then gave up on the working controller's 428](api/failover-ends-in-outdated.md)
- [A rule that one fast clock of two dated outlives its term](api/fast-clock-of-two-prolongs-rule.md)
- [`host revoke` returned while the host still passed traffic](api/host-revoke-returned-early.md)
- [Hosts get two times if two clocks of four are fast](api/hosts-get-two-times.md)
- [Two requests on a new HTTP/2 connection broke it](api/http2-header-table.md)
- [An ID token worked twice after the date was set back](api/id-token-worked-twice.md)
- [`If-Match` was ignored on some routes, and missed some members](api/if-match-ignored.md)
- [An import did not end if its agent or its controller froze](api/import-hung-on-frozen-node.md)
- [A JSON export could not be applied, and one untrusted endpoint stopped failover](api/json-export-and-untrusted-endpoint.md)
- [Idempotency keys were forgotten in seconds](api/keys-forgotten.md)
- [With 64 zones, a zone's only host could not get a new one](api/last-zone-could-not-be-renamed.md)
- [A request that its client had given up destroyed later work](api/late-request-destroyed-later-work.md)
- [A token that was made after a move read another group's snapshot](api/later-token-read-snapshot.md)
- [A leap of the clocks ended an address's rest](api/leap-ends-address-rest.md)
- [A group's token could not apply its own export](api/limited-token-could-not-apply.md)
- [A token that was limited to tasks read the past, and listed disks](api/limited-token-read-past-and-disks.md)
- [A list was confirmed before a grant that it kept](api/list-confirmed-before-its-grant.md)
- [The stricter reader of lists refused published files, and panicked on a row](api/list-reader-refused-published-files.md)
- [The list reader allowed denied networks, and skipped what it could not read](api/list-reader-skipped-and-allowed.md)
- [Lists dropped or repeated a renamed VM or group](api/list-skips-renamed.md)
- [A membership's routes ignored the group's etag](api/member-if-match.md)
- [A non-voter's fast clock outvoted a lone voter's](api/non-voter-trusted-its-clock.md)
- [Null, empty and zero passed for absent](api/null-for-absent.md)
- [One controller's clock revived or deleted tokens](api/one-clock-judged-tokens.md)
- [One fast clock of two ended rules and tokens](api/one-clock-of-two-ended-rules.md)
- [The trail gave actions that the OpenAPI document forbade](api/openapi-lacked-audit-actions.md)
- [Three ordinary providers could not sign anybody in](api/ordinary-providers-refused.md)
- [A search of a day missed its last hour where the clocks change at midnight](api/owner-missed-last-hour-of-day.md)
- [A dry run said that a change may have been made](api/plan-and-probe-in-doubt.md)
- [A prefix length could still become a description](api/prefix-length-became-description.md)
- [A preview said that a block would be altered, and it was not](api/preview-showed-unchanged-block.md)
- [A config file with no authority made a useless join token](api/public-config-made-useless-join-token.md)
- [A quarantine by address cut off another VM, and search denied that a range's address exists](api/quarantine-hit-range-twin.md)
- [A stray quote left rows of a list unblocked](api/quote-swallowed-rows-of-blocks.md)
- [A read-only token read what was typed at a serial console](api/read-only-token-read-console.md)
- [Adding a block again after the clocks leapt lifted it early](api/readded-block-lifted-early.md)
- [A block that was added again after a leap served its life twice](api/readded-block-served-twice.md)
- [A block that was added again under slow clocks kept only its first term](api/readded-block-under-slow-clocks.md)
- [`rule add` could alter a rule with no note](api/refused-preview-unmentioned.md)
- [A controller that was removed while it joined got the authority's key](api/removed-joiner-got-the-key.md)
- [A chain with a renewed issuer depended on its order](api/renewed-issuer-passed-over.md)
- [A repeated `agent join` ignored its flags](api/repeated-join-ignored-flags.md)
- [A limited token reached another group's data through a snapshot](api/reset-gave-forbidden-snapshot.md)
- [A block outlasted its end if the controller restarted just after a reboot](api/restart-after-reboot-kept-a-block.md)
- [As a controller restarted, one clock set a token's life](api/restart-set-token-life.md)
- [An edit of one rule altered another](api/rule-edit-altered-another.md)
- [A search of the log of ports](api/search-with-no-port-timed-out.md)
- [A second drain said enforced at once](api/second-drain-says-enforced.md)
- [A rule that ended on time took its group's longer ones](api/short-rule-took-long-rules.md)
- [One slow search of the log of ports locked the operators out](api/slow-search-locked-operators-out.md)
- [A small step of the clocks prolonged a token](api/small-step-prolonged-token.md)
- [Three small wrong answers](api/small-wrong-answers.md)
- [A lagging replica resolved names, and listed leases, in its old state](api/stale-names.md)
- [A tenant's deletion was confirmed while its VMs talked](api/tenant-delete-confirmed-early.md)
- [A tenant's name hid another tenant's address](api/tenant-name-hid-an-address.md)
- [Some times were guessed](api/times-guessed.md)
- [A leaked token's child outlived its revocation](api/token-sheds-children.md)
- [After two reboots, a new block lasted its whole life again](api/two-reboots-kept-a-new-block.md)
- [`usage` misread some periods](api/usage-misread-its-period.md)
- [A report of usage from before the year 0 was not JSON](api/usage-year-broke-json.md)
- [`vm exec` named the wrong cause, and the guide promised too much JSON](api/vm-exec-blamed-the-filter.md)
- [`wait` failed for a VM that the change never touched](api/wait-blamed-unrelated-vm.md) (superseded)
- [`wait` called another tenant's version enforced](api/wait-for-another-tenants-version.md)
- [`wait` succeeded while the change's VM still ran, or never started](api/wait-forgets-vms.md) (superseded)
- [The client's watchdog spun during a long download](api/watchdog-spun-in-long-download.md)

## changes

- [A new VM lost its binding to a deleted one with the same address](changes/pool-vm-lost-its-binding.md)
- [A recovery and a reset in one change panicked every controller](changes/recover-and-reset-panicked.md)
- [A recovery outlived the handover of its guest](changes/recovery-outlived-a-handover.md)
- [Repeated edits of one large object stalled the controllers](changes/repeated-edits-stalled-controllers.md)
- [A VM that ran was still marked as suspended](changes/rescued-vm-stayed-suspended.md)
- [A reset with a move made a clone's disk of the wrong snapshot](changes/reset-and-move-took-the-wrong-snapshot.md)
- [A resize within a move made a host's use drift](changes/resized-move-drifted.md)
- [A forced unrescue called off a reboot](changes/unrescue-called-off-a-reboot.md)

## clock

- [A restore went by one machine's clock](clock/restore-went-by-one-clock.md)
- [A TTL deleted its VM while no write could commit](clock/stalled-disks-deleted-ttl-vm.md)
- [A TTL deleted a VM whose owner could not extend it](clock/ttl-deleted-vm-that-owner-could-not-extend.md)

## console

- [Back undid a sign-out, and a failed sign-out was silent](console/back-undid-sign-out.md)
- [The console destroyed data with no name typed](console/data-destroyed-with-no-name.md)
- ["Load the latest" undid another person's edit of a list](console/latest-list-undid-revocation.md)
- [The console hid facts, and offered what would be refused](console/misleading-views.md)
- [The console misread lists with a parser of its own](console/second-reader-of-lists.md)

## disks

- [A host deleted every disk that its list lacked](disks/absence-deleted-disks.md) (superseded)
- [A store that was accepted during a census booted an old disk](disks/accept-in-census-booted-old-disk.md) (superseded)
- [A guest that ran on in a replaced store lost its later writes](disks/accept-lost-running-guests-writes.md) (superseded)
- [Accepting a store for one VM booted another's superseded disk](disks/accepted-store-booted-superseded-disk.md) (partly superseded)
- [An accepted store could stay behind the one that it replaced](disks/accepted-store-stayed-behind.md)
- [A disk's read error was reported as a fault of the network](disks/bad-sector-blamed-on-network.md)
- [A bare layer of 0.3.0 replaced a good disk](disks/bare-layer-replaced-disk.md)
- [A store that hung, or had turned itself read-only, counted as healthy](disks/broken-store-called-healthy.md)
- [On Btrfs, a guest's synced data became unreadable](disks/btrfs-made-synced-data-unreadable.md)
- [One broken connection failed a whole restore](disks/bucket-hiccup-not-retried.md)
- [A host's shutdown that was called off marked a sound disk as old](disks/called-off-shutdown-condemned-disk.md) (superseded)
- [A host was not told that its census had ended](disks/census-end-kept-heir.md)
- [A census refuses the snapshot of a guest that runs](disks/census-refuses-running-guests-snapshot.md) (partly superseded)
- [A census skipped a host that had never started](disks/census-skipped-unstarted-host.md)
- [A guest that waited for a census was billed](disks/census-wait-billed.md)
- [A cold move erased the rescue disk](disks/cold-move-erased-rescue-disk.md)
- [One copied folder kept all stopped guests off after a restore](disks/copied-folder-held-census.md)
- [A copy over a guest was forgotten when its QEMU ended](disks/copy-forgotten-with-its-qemu.md) (superseded)
- [A copy from before the upgrade passed for a running guest's disk](disks/copy-from-before-upgrade-unseen.md) (superseded)
- [A copy in a running guest's place passed for its disk](disks/copy-in-running-guests-place.md) (superseded)
- [Three kinds of copy from a guest's last boot passed for its disk](disks/copy-of-same-boot-unseen.md) (superseded)
- [A file that was copied over a running guest's disk went unnoticed](disks/copy-over-running-disk-unseen.md) (superseded)
- [A copy over the disk of a guest from before 0.4.0 goes unseen](disks/copy-over-upgraded-guest-boots.md) (superseded)
- [A guest on a kept disk that ignored its button blocked its VM for good](disks/deaf-guest-blocked-its-vm.md)
- [Deleted notes let a restore boot a disk that its VM had left](disks/deleted-notes-booted-a-left-disk.md)
- [The trail said "deleted" of data that stayed](disks/deleted-snapshot-stayed.md) (partly superseded)
- [A deletion during a series' encryption was called damage](disks/deletion-held-encryption-up.md)
- [A disk that was discarded before the backup held its VM](disks/discarded-disk-held-vm.md)
- [A disk booted on another image than its own](disks/disk-booted-on-another-image.md) (superseded)
- [`disk list` and `disk delete` ignored `--tenant`](disks/disk-commands-ignored-tenant.md)
- [Another tenant got a guest's disk and console](disks/disk-given-away.md) (superseded)
- [A drain never returned if two tenants' guests had floating addresses](disks/drain-of-floating-guests-hung.md)
- [Another tenant's unreadable manifest blocked `extract`](disks/extract-needed-every-manifest.md)
- [A failed write-back paused even an idle guest for good](disks/failed-sync-paused-idle-guest.md)
- [A finished order deleted a folder that was put back](disks/finished-order-deleted-disk.md) (superseded)
- [A new VM's only backup was its blank image, for a whole interval](disks/first-snapshot-was-blank.md)
- [With no watch, a copy of a guest's whole folder can go unseen (open)](disks/folder-copy-unseen-with-no-watch.md) (superseded)
- [A revoked host can read a folder of snapshots](disks/folder-readable-by-revoked-host.md) (partly superseded)
- [One guest's trouble stopped the agent](disks/full-disk-stopped-agent.md)
- [A store of 0.3.1 with no free block could not be adopted](disks/full-store-not-adopted.md)
- [One 404 from a proxy made a sweep delete a snapshot's data](disks/gateway-404-lost-snapshot.md)
- [Going back to a replaced store rolls back the host's other VMs](disks/going-back-rolls-back-neighbours.md) (superseded)
- [After an ignored reboot, growing a disk succeeded and was not done](disks/grow-confirmed-but-not-done.md)
- [A guest booted blank and showed as running](disks/guest-booted-blank.md) (superseded)
- [A guest booted on half an image](disks/guest-booted-on-half-an-image.md) (superseded)
- [A guest that had run was moved, and its disk deleted](disks/guest-moved-after-it-ran.md)
- [A guest ran on a disk that had been replaced](disks/guest-ran-on-unlinked-disk.md) (superseded)
- [A healthy guest was crashed for a copy that nobody made](disks/healthy-guest-crashed-as-copied.md) (superseded)
- [A restore booted a discarded disk whose host had heard of the discard](disks/heard-discard-booted-old-disk.md)
- [`host remove` did not say that the host kept recovered VMs' disks](disks/host-remove-hid-kept-disks.md)
- [Calls that hung on a dead mount blocked a sound folder](disks/hung-mount-blocked-new-folder.md)
- [A repository's folder that hung trapped the agent, and kept guests off](disks/hung-repository-trapped-agent.md)
- [An agent could not be restarted while its store hung](disks/hung-store-trapped-agent.md)
- [A redirect's URL reached a tenant, and unused images stayed](disks/image-url-and-pruning.md)
- [An agent's end could fail an import that was uploaded whole](disks/killed-agent-failed-an-import.md)
- [Mounting `qemu/` late buried the guests that were made meanwhile](disks/late-mount-buries-new-guests.md) (superseded)
- [After a late mount, a delete left the disk for ever](disks/late-mount-leaked-disk.md) (superseded)
- [A bucket could store a tenant's data after it was reported deleted](disks/late-write-kept-deleted-data.md)
- [No VM recovered by itself while the leader changed every 20 s](disks/leader-changes-stopped-recovery.md)
- [A bucket stayed unusable after its retention was removed](disks/locked-trial-outlasted-lock.md)
- [Hosts reported what was only in their cache](disks/log-knew-what-the-device-lacked.md)
- [A running guest that lost its folder showed as crashed](disks/lost-folder-showed-crashed.md) (superseded)
- [A bucket that had lost an object failed all of that VM's later snapshots](disks/lost-object-ended-snapshots.md)
- [A pulse that the store lost condemned a sound disk](disks/lost-pulse-condemned-disk.md) (superseded)
- [A lowered disk limit stalled the next snapshot](disks/lowered-limit-stalled-snapshot.md)
- [After the repository was mended, a recovery booted the oldest snapshot](disks/mended-recovery-booted-oldest.md)
- [A disk that was copied over a guest booted with no crash shown](disks/mixed-disk-booted-unseen.md) (superseded)
- [A move put a guest on other bytes of its image](disks/move-swapped-image-bytes.md)
- [An old copy of a store booted after its host's orderly shutdown](disks/old-copy-booted-after-shutdown.md)
- [One VM that did not fit kept a drain from recovering any](disks/one-vm-blocked-all-recoveries.md)
- [A bucket's outage put sound snapshots in doubt](disks/outage-put-snapshots-in-doubt.md)
- [A store that filled during a snapshot stayed full](disks/paused-guest-pinned-scratch.md)
- [After a power cut, the latest disk could count as an old copy](disks/power-cut-disk-counted-as-old.md)
- [A power cut lost a new guest's base](disks/power-cut-lost-base.md)
- [Copying a missing folder back booted a blank disk](disks/put-back-booted-blank.md) (superseded)
- [Copying a missing folder back booted half a disk](disks/put-back-booted-half.md) (superseded)
- [Copying one guest's folder back damaged other tenants' disks](disks/put-back-damaged-neighbours.md) (superseded)
- [A store that was over its quota failed its guests' writes](disks/quota-failed-guests-writes.md)
- [A read error showed the host's path](disks/read-error-showed-path.md)
- [Work went to hosts that could not use the repository](disks/read-only-repository-passed.md)
- [A move off a read-only store stayed `recalling`](disks/read-only-store-trapped-vm.md)
- [A recovery gave a disk up for one that could not boot](disks/recovery-could-not-boot.md)
- [A recovery booted the own disk of a VM in rescue](disks/recovery-ended-rescue.md)
- [A recovery chose the one host where its VM could not start](disks/recovery-placed-on-old-guest.md)
- [A remount made an idle store read-only](disks/remount-made-store-read-only.md)
- [A file that was renamed over a running guest's disk lost that disk](disks/rename-lost-running-disk.md) (superseded)
- [A repeated `vm recover` said that a rolled-back VM still had its disk](disks/repeated-recover-denied-loss.md)
- [A store that an accepted copy had replaced still booted](disks/replaced-store-booted-after-accept.md)
- [A rescue image's download ignored a new URL](disks/rescue-image-ignored-new-url.md)
- [After a restore, the advised import deleted the newest disk](disks/restore-advised-older-disk.md)
- [A restore booted the disk from before an import](disks/restore-booted-disk-from-before-import.md)
- [A restore booted the disk that a move had left behind](disks/restore-booted-old-disk.md)
- [After a restore, a VM in rescue booted its own disk](disks/restore-ended-rescue.md)
- [A restore brought a replaced store back, and an old disk booted](disks/restore-forgot-accepted-store.md)
- [A restore forgot kept disks](disks/restore-forgot-kept-disks.md)
- [After a restore, the advice hid that a later disk had an heir too](disks/restore-hid-later-disks-heir.md)
- [After a restore, a recovery gave a disk up for a snapshot that had been pruned](disks/restore-listed-pruned-snapshot.md)
- [A restore booted an old disk if the later one's host was absent](disks/restore-missed-disk-on-absent-host.md) (partly superseded)
- [A restore missed a later disk that was never attached](disks/restore-missed-unattached-disk.md)
- [After a restore, the operator was told to import a stale disk](disks/restore-named-stale-successor.md)
- [After a restore, a recovery refused snapshots that were whole](disks/restore-refused-whole-snapshots.md)
- [Looking for the last good snapshot deleted the others](disks/restores-pruned-older-snapshots.md)
- [Pausing a schedule deleted all but 24 of its snapshots](disks/resumed-schedule-pruned-earlier.md)
- [What a reading of the code of moves and stores found](disks/review-of-moves.md)
- [Hosts held the bucket's key](disks/revoked-host-kept-bucket-key.md)
- [A salvage gave zeros for sound blocks](disks/salvage-zeroed-sound-blocks.md)
- [A dead target or a wrong time of day still stopped a schedule](disks/schedule-awaited-dead-target.md)
- [A busy neighbour, a drain or a stopped clock stopped a schedule](disks/schedule-waited-without-bound.md)
- [A new snapshot was ready though it shared a rotten object](disks/snapshot-shared-rot.md)
- [A snapshot did not wait for a restore's census](disks/snapshot-skips-census.md)
- [One snapshot after another took a guest past its disk limit](disks/snapshots-passed-disk-limit.md)
- [A stale place passed for the snapshot repository](disks/stale-place-passed-for-repository.md)
- [A store was accepted while a disk was being copied into the former one](disks/store-changed-under-copy.md)
- [A tenant saw the bucket's address in an error](disks/tenant-saw-bucket-address.md)
- [A stopped guest seemed to have lost its last count in an upgrade](disks/test-guest-counted-after-unmount.md)
- [A guest's trim failed its snapshot, and could fill the store](disks/trim-failed-snapshot.md)
- [A live move left a guest running on both hosts](disks/two-copies-ran-under-a-mount.md)
- [A guest that was placed with no claim booted blank](disks/unclaimed-first-run-booted-blank.md) (superseded)
- [A restore held a VM for a copy that was never whole](disks/unfinished-move-held-vm.md) (partly superseded)
- [A guest whose file has lost both its names cannot be saved](disks/unlinked-guest-cannot-be-saved.md) (superseded)
- [Two refusals misled about a disk that waits for its VM's start](disks/unmade-disk-misexplained.md)
- [A restore held a VM for a disk that was never made](disks/unmade-heir-held-vm.md) (partly superseded)
- [A host without its mount reported a deleted VM's disk gone](disks/unmounted-host-kept-deleted-disk.md) (superseded)
- [One unreadable folder trapped every disk of its host](disks/unread-folder-trapped-host.md)
- [One unreadable manifest trapped every disk of its host](disks/unread-manifest-trapped-host.md)
- [A busy bucket made a later recovery pass over the newest snapshot](disks/unread-snapshot-passed-over.md)
- [A store was unsealed under a running guest](disks/unsealed-under-a-running-guest.md)
- [A guest from before the upgrade is not paused by a failed write](disks/upgraded-guest-loses-writes.md)
- [An imported VHD lost its last sectors](disks/vhd-import-cut-disk.md)
- [A tenant could leave `status` failing for good](disks/waiting-schedule-failed-status.md)
- [A finished restore or import was thrown away](disks/whole-disk-lost-its-base.md)

## filter

- [Answers that a block or a quarantine stopped were counted as `no_flow`](filter/blocked-answers-miscounted.md)
- [A blocked address's ICMP errors reached the VM](filter/blocked-router-sent-errors.md)
- [Closing a network left a floating pool within it open](filter/closure-left-floating-pool-open.md)
- [A connection outlived the detachment of its floating address](filter/connection-outlived-detach.md)
- [A VM reached a controller at its `--listen` address, and other hosts at their second ones](filter/controller-behind-nat.md) (partly superseded)
- [VMs reached an address that a controller had gained](filter/controllers-new-address-stayed-open.md)
- [One tenant's floating addresses held up every revocation on their host](filter/detach-stalled-host.md)
- [The kernel filter failed open](filter/filter-failed-open.md)
- [A reload of the firewall opened the shield, and the connection lasted](filter/flush-opened-shield.md)
- [A forged floating source matched the rules meant for that address](filter/forged-floating-source.md)
- [One VM's fragments took its host dark](filter/fragments-darkened-host.md)
- [A half-closed connection was not listed, and `owner` denied its port](filter/half-closed-connection-unlisted.md)
- [Half datagrams left for the outside](filter/half-datagrams-left.md)
- [Partial datagrams still left a host](filter/halves-still-leave.md)
- [VMs reached a public address that another host had gained](filter/hosts-new-address-stayed-open.md)
- [A piece that was too large left the rest of its datagram outside](filter/large-piece-split-datagram.md)
- [Lost addresses stood in for those that a host had yet to report](filter/lost-addresses-hid-missing-pages.md)
- [One lost fragment marked a VM as at its limit of connections](filter/lost-fragment-showed-flow-limit.md)
- [An agent could not start once its pins were removed, nor repair a renamed gate](filter/lost-switch-and-renamed-gate.md)
- [A pool or an opening uncovered a machine in a closed network](filter/machines-in-closed-networks.md)
- [A host of over 4,095 tenants could never load a snapshot](filter/many-tenants.md)
- [`window_full` refused the narrowing of a rule](filter/narrowing-refused.md)
- [A VM reached ports that no rule allows, through its checksum offload](filter/offloaded-checksum-rewrites-port.md)
- [An old backup forgot an address that its host admitted](filter/old-backup-forgot-address.md)
- [A pool could hold a host's 65th address](filter/pool-beyond-a-full-report.md)
- [A tenant was given a host's address](filter/pool-holds-a-machine.md) (partly superseded)
- [Another qdisc, or a lack of descriptors, stopped the agent](filter/qdisc-and-descriptors-stopped-agent.md)
- [A new VM's refusals counted the packets of its address's last holder](filter/refusals-passed-to-next-vm.md)
- [Repairs and restarts waited for NAT sweeps and VMs' work](filter/repair-waited-for-vm-work.md)
- [An agent's restart opened an address that its host had just lost](filter/restart-forgot-a-lost-address.md)
- [A returning host closed its former address for a minute](filter/returning-host-closes-former-address.md)
- [The shield kept far controllers apart for good](filter/shield-kept-far-controllers-apart.md)
- [A router's short quote hid the path's MTU between floating addresses](filter/short-quote-of-a-wrapper.md)
- [One VM's sweep of its host's network cost other tenants their packets](filter/sweep-filled-neighbour-table.md)
- [A verdict's cost grew with the window](filter/verdict-cost.md)
- [A long datagram never crossed a narrow path between floating addresses](filter/wrapper-forbade-fragments.md)

## guests

- [The test's busy guest was moved after all](guests/busy-guest-moved-in-test.md)
- [A shutdown that was called off ended as a crash after a live move](guests/called-off-shutdown-crashed-after-move.md)
- [A guest that crashed during a move ended as `stopped`, with no cause](guests/crash-lost-in-move.md)
- [The move of a VM that had crashed was called a failure](guests/crashed-vms-move-failed.md)
- [A dead guest showed as running for ever](guests/dead-guest-shown-running.md)
- [With most witnesses down, a dead host's VMs showed `running` for good](guests/dead-hosts-vms-shown-running.md) (superseded)
- [A store that filled just before a handover corrupted the guest](guests/full-store-in-move-corrupted-guest.md)
- [A store that hung kept its host from shutting down](guests/hung-store-blocked-shutdown.md)
- [Two leads on live moves](guests/leads-on-live-moves.md)
- [A live move had the agent kill a guest that wrote in large blocks](guests/live-move-killed-writing-guest.md)
- [A live move after a failed cold one shut the guest down](guests/live-move-pressed-power-button.md)
- [A host that had lost its store could not go into maintenance](guests/lost-store-failed-maintenance.md)
- [A guest whose tap was deleted showed as running](guests/lost-tap-showed-running.md)
- [`host maintenance` reported a host empty while a guest arrived on it](guests/maintenance-missed-arriving-guest.md)
- [Maintenance missed a guest while its dead agent's lease lasted](guests/maintenance-missed-guest-in-lease.md)
- [`host maintenance` reported a host empty while a guest ran on a kept disk](guests/maintenance-missed-guest-on-kept-disk.md)
- [Maintenance misses a guest on a discarded disk](guests/maintenance-misses-discarded-guest.md)
- [A move hid the crash of a VM that has no disk](guests/move-hid-a-namespace-vms-crash.md)
- [With QEMU 10, no guest started](guests/new-qemu-started-no-guest.md)
- [A guest that panicked in a live move was let run on](guests/panic-in-move-shown-running.md)
- [A reboot on a dead host answered only at its timeout](guests/reboot-on-dead-host-hangs.md)
- [A drain waited in silence for a verdict from a disk that was unfit](guests/recall-waited-for-unfit-disk.md)
- [A host whose pulls were refused never stopped its VMs](guests/refused-pull-never-stopped-vm.md)
- [A relayed host never stops or deletes a VM](guests/relayed-host-ignores-vm-changes.md) (superseded)
- [Repeating a resize that the guest had ignored succeeded](guests/repeated-resize-succeeded-undone.md)
- [A repeated `tenant resume` succeeded while the VMs were off](guests/repeated-resumption-waited-for-nothing.md)
- [On a host with over 512 VMs, a neighbour's reboots kept reports from arriving](guests/reports-starved-on-full-host.md)
- [Old reports and old numbers passed for new](guests/reports-without-order.md)
- [An agent that restarted without TCP never fetched its VMs](guests/restarted-agent-never-fetches-vms.md)
- [A restore applied an old `--force` to a later boot](guests/restore-cut-power.md)
- [After `resume-guests`, live moves failed because the host "is shutting down"](guests/resumed-host-could-not-be-drained.md)
- [Sentences stood for states](guests/sentences-were-states.md)
- [A source's QEMU aborted in a live move](guests/source-qemu-aborted-in-move.md)
- [A start whose move failed booted on the host in maintenance](guests/start-landed-on-host-in-maintenance.md)
- [A waiting stop succeeded while the VM sent, if a drain, move or delete overtook it](guests/stop-confirmed-by-drain.md)
- [After a restore undid a stop, the next stop cut the power at once](guests/stop-cut-power-at-once.md) (superseded)
- [A host's shutdown misses a guest whose store is hidden](guests/stop-guests-misses-hidden-guest.md)
- [A stop or a reboot waited in silence for a guest that had left for a dead host](guests/stop-waited-for-dead-target.md)
- [A stop waited for the image's download](guests/stop-waited-for-download.md)
- [Stopped and deleted VMs ran on](guests/stopped-vm-ran-on.md)
- [A VM stayed `starting` if an earlier disk could not leave its place](guests/stuck-disk-left-vm-starting.md)
- [Suspending or resuming a tenant could succeed before its VMs had obeyed](guests/suspension-answered-early.md)
- [One failed read at an agent's restart cut a guest's power](guests/unread-record-cut-power.md)

## history

- [`audit --vm` named no gap for a VM whose entries were all lost](history/audit-denied-vm-in-gap.md)
- [`audit` left out what a change did](history/audit-hid-details.md)
- [`audit` by a revoked token's name gets 503 behind large changes](history/audit-revoked-token-times-out.md) (superseded)
- [The CLI's `--until` and `--at` left out a change at the time shown for it](history/cli-until-excludes-shown-time.md)
- [`explain --at` ignored a block of a masqueraded caller](history/explain-at-missed-block.md)
- [`explain --at` called a pending revocation in force](history/explain-at-missed-pending.md)
- [`explain --at` failed for good behind many swaps of a list](history/explain-failed-behind-swaps.md)
- [`explain` and the console called a change in force too soon](history/explain-misses-rollout.md)
- [`audit --follow` missed the deletion of a replaced VM](history/followed-name-passed-on.md)
- [Damaged or deleted history goes unnoticed](history/history-damage-unseen.md)
- [A wrong clock, or a flood, erases history](history/history-erased.md)
- [A hung history disk stops the log's applier](history/hung-history-disk.md)
- [A time with a comma stood for the start of its second](history/mail-time-lost-its-second.md)
- [One tenant's flood made `owner` fail for another's address](history/neighbours-flood-failed-owner.md)
- [A start destroys what follows damage in the open history file](history/open-history-file-cut-off.md)
- [`owner` said that nobody had an address that was in use during a restore's review](history/owner-denied-during-review.md)
- [`owner` left out a VM that still sent from a floating address](history/owner-missed-floating-sender.md)
- [Answers for a past time are wrong](history/past-out-of-order.md)
- [`controller remove` trusted history that nobody had read](history/remove-trusted-unread-history.md)
- [Replacing the controllers loses the history](history/replacing-loses-history.md)
- [A history that could not be asked was taken for copied](history/silent-history-taken-for-copied.md)
- [A clock set back by under a minute falsifies the past](history/small-clock-step.md)
- [A later snapshot broke questions about a VM's past](history/snapshot-broke-questions-about-the-past.md)
- [`status` passed before a new controller had any history](history/status-passed-before-history-was-copied.md)
- [One controller's shortage of room ends in history lost on all](history/thinned-history-spreads.md)
- [Thinning on a full disk lost whole files](history/thinning-lost-whole-files.md)
- [The trail kept the password in an image's URL](history/trail-kept-image-password.md)
- [A history file with a bad sector is never copied again](history/unreadable-history.md)
- [A VM's trail did not say who had taken a snapshot of it](history/vm-trail-omitted-snapshots.md)

## leases

- [A barrier was held past 5.5 s](leases/barrier-held-past-bound.md)
- [A clone took its host's lease, and the mark never cleared](leases/clone-not-refused.md) (partly superseded)
- [A dead rack freezes the witnesses and relays](leases/dead-neighbours.md)
- [A slow host got new VMs a minute after it was drained](leases/drained-slow-host-reopened.md)
- [A witness's fast clock ended another host's wait early](leases/fast-witness-clock.md)
- [A fleet that was off while its controllers were replaced stayed dark](leases/fleet-that-was-off-stayed-dark.md)
- [A follower declared another follower's host off](leases/follower-declared-anothers-host-off.md)
- [Forgotten vouches lengthen a wait](leases/forgotten-vouches-lengthen-a-wait.md)
- [A lagging host went dark as an outage began](leases/lease-ran-out-as-outage-began.md)
- [Hosts lose their first leases as a large fleet joins](leases/leases-lost-as-fleet-joins.md)
- [A host was fenced although a new witness could reach it](leases/new-witness-cannot-serve.md)
- [Old replies hide a host's deafness](leases/old-replies-hide-deafness.md)
- [No witnesses in a hold, after their restarts, or once a rack is lost](leases/panel-gaps.md)
- [The causes of the simulation's rare failures](leases/rare-seeds.md)
- [Witnesses that came back at new addresses hung every change](leases/renumbered-witnesses.md)
- [Revoked witnesses stay lit if their names are enrolled again first](leases/replaced-witnesses-stay-lit.md)
- [Copies of old requests get a sound host fenced](leases/replay-fences-sound-host.md)
- [A controller that had just restarted declared a running host off](leases/restarted-controller-declared-off.md)
- [Revoked witnesses vouch for each other for ever](leases/revoked-witnesses.md)
- [An agent's restart darkens its host behind VM work](leases/slow-agent-restart.md)
- [A slow host lost its lease where it should have shed a tenant](leases/slow-host-lost-its-lease.md)
- [A change took 14.2 s when a third of the racks lost power](leases/third-of-racks-held-most-witnesses.md)
- [A witness that once failed to save never tries again](leases/witness-never-saves-again.md)
- [A lost zone's leases were written off after 26 s](leases/zone-written-off-late.md) (partly superseded)

## link

- [Hosts never find a restored or replaced controller](link/controllers-never-found.md)
- [A replica that is cut off from hosts keeps its racks too long](link/cut-off-replica-keeps-racks.md)
- [One dead TCP connection keeps a host dark for minutes](link/dead-connection.md)
- [A rule that expires kept hosts out of a barrier](link/expiring-rule-narrowed-scope.md)
- [A VM was `running` while its peers dropped its packets](link/first-join-wakes-no-peer.md)
- [A grant was confirmed while a slow host denied its tenant](link/grant-confirmed-while-host-loads.md)
- [A host whose clock is two years behind cannot pull](link/host-clock-years-off.md)
- [A host that was off while all controllers were replaced never came back](link/host-stranded-by-new-controllers.md)
- [With no fault, a change was half a second late](link/late-with-no-fault.md)
- [A grant waited for a load that had lost packets](link/load-lost-packets.md) (superseded)
- [One tenant's large change darkens a relayed host](link/neighbour-darkens-relayed-host.md) (superseded)
- [New tenants' snapshots got a bystander shed](link/new-tenants-loads-shed-bystander.md)
- [A connection outlasted the detach of its floating address](link/resumed-load-forgot-detachment.md)
- [A run of commands hid changes of the directory](link/run-hid-directory-changes.md)
- [A shed tenant's load never ended](link/shed-load-never-ended.md)
- [One slow controller gave hosts expired certificates](link/slow-controller-expired-certificates.md)
- [A list of blocks could not be sent at 512 kbit/s](link/slow-uplink-failed-block-list.md)
- [A large change could not be sent over a slow link](link/slow-uplink.md)
- [A slow snapshot was never the last](link/snapshot-never-the-last.md) (superseded)
- [A neighbour's reboot darkened a host that must fetch](link/user-data-darkened-host.md)
- [A controller that listened everywhere answered from another address](link/wildcard-controller-answered-from-elsewhere.md)
- [A controller that listened everywhere missed an address that came after its start](link/wildcard-controller-missed-late-address.md)

## log

- [An abandoned `declare-gone` removes a healthy voter later](log/abandoned-declare-gone.md)
- [A block outlasted its end by its whole life](log/block-outlasted-its-end.md)
- [A block's ttl counted from before its commit](log/block-ttl-counted-before-commit.md)
- [Checked answers failed on slow disks](log/checked-answers-fail-on-slow-disks.md)
- [A copy of an altered state outvoted the sound controller](log/copy-outvoted-sound-controller.md)
- [A kill as a snapshot is noted destroys the data at the start after next](log/crash-while-noting-snapshot.md)
- [A follower whose state differed answered until it halted](log/differing-follower-answered.md)
- [A leader that differs halts the cluster](log/differing-leader-halts-cluster.md)
- [A replica whose records differed never halted](log/differing-replica-never-halted.md)
- [An election came nine seconds after the last fault](log/election-long-after-a-cut.md)
- [An election waits for the writes that are under way](log/election-waits-for-writes.md)
- [A lone voter that loses `data/` founds an empty cluster](log/emptied-lone-voter.md)
- [A failed rewrite lost the history's entries](log/failed-rewrite-lost-history.md)
- [After one failed sync, a reboot lost all later changes](log/failed-sync-loses-later-log.md)
- [A new controller adopts another cluster's history](log/foreign-history-adopted.md)
- [A full disk is reported as a corrupt log](log/full-disk-called-corrupt.md)
- [A halted controller kept a false history](log/halted-controller-kept-false-history.md)
- [An import after a move in one change panicked the applier](log/import-after-move-panicked.md)
- [Large changes depose the leader on slow links](log/large-change-deposes-leader.md)
- [The lead went round voters whose disks were equally slow](log/lead-passed-round-slow-disks.md)
- [One bad bit in a padding count makes a start erase the rest of the log](log/log-padding-bit.md)
- [One bad bit makes a replica drop a committed change](log/log-record-type.md)
- [A lone controller never found that its memory had changed](log/lone-controller-missed-altered-memory.md)
- [A saved state lacked hosts' maintenances and former keys](log/maintenance-not-saved.md)
- [A mended controller was said to differ](log/mended-controller-said-to-differ.md)
- [The newest folder stops as an old copy](log/newest-folder-stops-as-old-copy.md)
- [A controller on an old disk confirms what no host applies](log/old-disk.md)
- [A disk that was once full stopped its controller much later](log/once-full-disk-stopped-controller.md)
- [A change is late when the only follower dies](log/only-follower-dies.md)
- [`controller remove` takes a voter that the quorum needs](log/remove-leaves-no-quorum.md)
- [A removed host was still named, and that crashed every controller](log/removed-host-still-named.md)
- [The library's purger deleted a log that was being reopened](log/reopened-log-was-purged.md)
- [A replay without a quorum showed nothing](log/replay-without-quorum-showed-nothing.md)
- [Every controller panics as it becomes leader](log/restart-panics.md)
- [A restarted voter waited for disks that had been slow](log/restarted-voter-waited-for-old-disks.md)
- [A rule's ttl counts from before its commit](log/rule-ttl-counts-before-commit.md)
- [A controller's replacement that took over 100 s was a script's loop](log/slow-replacement-was-a-script.md)
- [Slow voters elect nobody](log/slow-voters-elect-nobody.md)
- [A snapshot kept a record that memory had altered](log/snapshot-kept-altered-record.md)
- [A stalled log reader stops a leader, or darkens a host](log/stalled-log.md)
- [A power cut emptied a controller's mark](log/stop-mark-was-not-synced.md)

## names

- [A group that was asked for too early stayed absent](names/awaited-group-denied.md)
- [A name that had changed hands failed in an outage](names/changed-name-failed-in-outage.md)
- [After a load, a deleted VM's name gave SERVFAIL in an outage](names/deleted-name-failed-after-load.md)
- [A deleted VM's name gave SERVFAIL in an outage](names/deleted-name-failed-in-outage.md)
- [An emptied group's name gave `SERVFAIL` through an outage](names/emptied-group-failed-in-outage.md)
- [An empty group's name did not follow the groups beneath it](names/empty-parent-group-was-stale.md)
- [A dot within a label put a name in a delegated zone](names/escaped-dot-went-upstream.md)
- [The forwarder altered or lost valid messages](names/forwarder-rewrote-answers.md)
- [A group's name gave members whose removal was confirmed](names/group-name-kept-removed-member.md)
- [Groups' names failed under the documented rate](names/group-names-failed-under-limit.md)
- [One tenant's large answers used up its neighbours' queries](names/large-answers-starved-neighbours.md)
- [A late answer could have a live name denied](names/late-answer-denied-live-name.md)
- [One lost query moved a host to its fallback resolver for good](names/lost-query-demoted-resolver.md)
- [A killed agent, or a shed, forgot names in use](names/names-in-use-were-forgotten.md)
- [The operator's names failed beyond 50 new ones a second](names/operators-names-hit-question-limit.md)
- [In an outage, each lookup of an operator's name took seconds](names/outage-stalled-operators-names.md)
- [Names that exist got NXDOMAIN](names/refused-name-said-not-to-exist.md) (partly superseded)
- [A renamed name gave its former VM](names/renamed-name-gave-old-vm.md)
- [A replaced group's name failed in a later outage](names/replaced-group-not-asked-again.md)
- [A name got NXDOMAIN during an atomic replacement](names/replaced-vms-name-was-absent.md)
- [A call to ask again was taken for an answer](names/retry-taken-for-an-answer.md)
- [An operator's name failed in an outage once a VM was named beneath its zone](names/stem-name-failed-in-outage.md)
- [One VM's queries by TCP used up its host's ports](names/tcp-queries-used-up-ports.md)
- [A whole tenant's quarantine left its VMs in their groups' names](names/tenant-quarantine-changed-no-name.md)
- [In an outage, a VM's dotted name went to the operator's resolver](names/vms-name-went-upstream.md)

## nat

- [An address that changed its purpose skipped its rest](nat/address-changed-purpose-unrested.md)
- [One tenant's answers went to another](nat/answers-went-to-another-tenant.md) (superseded)
- [A host whose uplink is a bridge dropped every masqueraded answer](nat/bridged-uplink-lost-answers.md) (superseded)
- [A busy VM keeps its tenant's other VM from a server](nat/busy-vm-locks-sibling-out.md) (superseded)
- [A busy VM's streams went to another tenant](nat/busy-vms-streams-go-to-another-tenant.md) (superseded)
- [Copying the sets of flows held up an agent's start and stop](nat/copy-of-sets-held-up-agent.md) (superseded)
- [Dead connections kept their ports for five days](nat/dead-connections-kept-ports.md) (superseded)
- [A deleted VM's streams went to another tenant](nat/deleted-vms-streams.md) (superseded)
- [Denied fragments push out those of a VM's answers](nat/denied-fragments-evict-answers.md) (superseded)
- [Five tenants' DNS left their neighbours few ports, or none](nat/dns-starves-neighbours.md) (superseded)
- [A floating VM's long answers never reached a masqueraded caller](nat/floating-answer-came-in-pieces.md)
- [A flush while the agent was away let private addresses out](nat/flush-let-private-address-out.md) (superseded)
- [A port changed tenants while its peer still sent fragments](nat/fragments-did-not-keep-port.md)
- [The host's own ICMP errors missed masqueraded flows](nat/host-errors-missed-flows.md) (superseded)
- [A socket that the host binds to a VM's port takes its answers](nat/hosts-new-socket-takes-answers.md) (superseded)
- [The host's pings took a VM's replies](nat/hosts-ping-took-replies.md) (superseded)
- [Two large answers that reached a masqueraded VM at once were lost](nat/large-answers-at-once-were-lost.md) (superseded)
- [Smaller faults of masquerading](nat/masquerading-leftovers.md) (superseded)
- [Masquerading lost flows that were allowed](nat/nat-lost-allowed-flows.md) (superseded)
- [One tenant's fragmented sends cost another its fragmented answers](nat/neighbours-fragments-evicted-notes.md) (superseded)
- [A new address on the uplink reset connections](nat/new-address-reset-connections.md) (superseded)
- [Tenants that came to a host just after its reboot had no port](nat/newcomers-had-no-port-after-a-reboot.md)
- [An address's next owner got the old VM's masqueraded flows](nat/next-owner-inherited-nat.md) (superseded)
- [New flows were refused when two CPUs reused ports](nat/parallel-flows-refused.md) (superseded)
- [A claim that had ended kept a VM from its tunnel](nat/passing-claim-kept-vms-tunnel.md) (superseded)
- [A piece of one tenant's answer went to another](nat/piece-went-to-another-tenant.md) (superseded)
- [A reused port met the server's TIME_WAIT](nat/port-reuse-met-time-wait.md) (superseded)
- [A VM's packets left with its private address](nat/private-address-left-host.md) (superseded)
- [The gate's programs wrote over each other's findings](nat/programs-shared-findings.md)
- [A masqueraded answer whose fragments came out of order was lost](nat/reordered-answer-lost.md) (superseded)
- [A restart handed the host's own tunnel to a VM](nat/restart-handed-tunnel-to-vm.md) (superseded)
- [A restart ended a stream with no ports](nat/restart-lost-portless-stream.md) (superseded)
- [A slow guest left its flows to its address's next owner](nat/slow-guest-left-nat.md) (superseded)
- [Stray packets kept a new table learning for good](nat/stray-packets-kept-table-learning.md) (superseded)
- [A flow's large datagrams leave from another uplink's address](nat/two-uplinks-split-a-flow.md) (superseded)
- [The host's "unreachable" gave one tenant's packet to another](nat/unreachable-quoted-another-tenant.md) (superseded)
- [One VM filled its host's table of flows, or took all its ports](nat/vm-filled-hosts-nat.md) (superseded)
- [A VM that sent first got its host's tunnel](nat/vm-sent-first-got-hosts-tunnel.md) (superseded)
- [A VM received what was meant for its host](nat/vm-shadowed-host-port.md) (superseded)
- [A VM took a tunnel that its host only received](nat/vm-took-hosts-inbound-tunnel.md) (superseded)

## overload

- [An outage's backlog, and controllers short of CPU, make revocations late](overload/backlog-and-short-cpu.md)
- [Large changes of members are late or refused](overload/bulk-members-refused.md)
- [One probe buried a slow controller under handshakes](overload/calls-buried-under-handshakes.md)
- [A careless client killed a controller, and held up its neighbours](overload/careless-client.md)
- [The client held blocks back with the grants](overload/client-held-back-blocks.md)
- [One tenant's 429 held back another's writes](overload/client-hold-crossed-tenants.md)
- [A drain of thousands of tenants got its hosts fenced](overload/drain-of-many-tenants-darkened-hosts.md)
- [Each list of blocks was slower than the last](overload/each-block-list-slower.md)
- [One tenant's expiries held a neighbour's block](overload/expiries-held-a-neighbours-block.md)
- [Rules that ended together stalled all controllers](overload/expiry-stalled-controllers.md)
- [One tenant's lists got a host on a slow link fenced](overload/feed-darkened-slow-host.md)
- [Filtered streams of events exhausted a controller](overload/filtered-streams-described-each-change.md)
- [A large revocation waited in line behind neighbours' policy files](overload/large-revocation-waited-in-line.md)
- [A quiet tenant got 429 beside a busy one](overload/neighbour-causes-429.md)
- [One tenant's large changes made another's revocations late](overload/neighbour-delays-revocation.md) (partly superseded)
- [A controller that had been paused refused revocations](overload/paused-controller-refused-revocations.md)
- [A small policy file took gigabytes, or minutes](overload/policy-file-cost.md)
- [Several reads did far more than they paid for](overload/reads-did-unpaid-work.md)
- [One change of VMs' groups stalled every controller](overload/regrouping-stalled-the-log.md)
- [Refused grants by rule sets held back a client's blocks](overload/rule-set-grants-held-blocks.md)
- [Rules with one end got a healthy host fenced](overload/shared-end-darkened-host.md)
- [A slowed controller refused writes](overload/slow-controller-refuses.md)
- [Small sets of blocks stalled all controllers](overload/small-block-sets-stalled-controllers.md)
- [A tenant could be shed because its snapshot waited behind another's](overload/snapshot-waited-behind-anothers.md)
- [A large tenant's deletion held up every revocation](overload/tenant-deleted-in-one-command.md)
- [One tenant's edits darkened a host that was short of CPU](overload/tenant-swamps-slow-host.md) (partly superseded)
- [A page of the trail left rule sets uncounted](overload/trail-page-left-sets-uncounted.md)
- [Work that a request did not list was free](overload/unlisted-work-was-free.md)

## restore

- [Two VMs held one address after a restore](restore/address-held-twice-after-restore.md)
- [An advance was judged by a state from before a restore](restore/advance-judged-before-restore.md)
- [A backup or a saved key replaced another cluster's only key](restore/another-clusters-key-replaced.md)
- [A backup does not name what was thinned](restore/backup-hides-thinning.md)
- [`backup` replaces a link or a pipe](restore/backup-replaces-link.md)
- [A backup succeeds and cannot be restored](restore/backup-unrestorable.md)
- [A restore took an altered state without a word](restore/backup-was-not-checked.md)
- [A cloned witness let a lease outlive a restore](restore/clone-outlived-restore.md)
- [A cold host never asks for new keys](restore/cold-host-never-asks-for-keys.md)
- [Hosts that were cut off before a restore never rejoined](restore/cut-off-hosts-never-rejoined.md)
- [One damaged file of usage failed a whole restore](restore/damaged-usage-failed-restore.md)
- [A detachment during a restore's rest left no entry in the trail](restore/detach-in-rest-left-no-record.md)
- [During a restore's hold, `explain` and the trail called the backup in force](restore/explain-in-force-during-restore.md)
- [A restore took whole snapshots for deleted, and never looked again](restore/missed-snapshot-never-sought.md)
- [After a restore, a move detached a floating address that needed no rest](restore/move-detached-with-no-rest.md)
- [A backup of 0.4.0 let a floating address rest that had never moved](restore/old-backup-rested-unmoved-address.md)
- [After an old backup was restored, every host's own address rested](restore/own-address-rested-after-restore.md)
- [A restore that broke off cannot be run again](restore/restore-cannot-be-rerun.md)
- [A restore's hold confirmed what the backup already satisfied](restore/restore-confirms-no-op.md)
- [After a restore, `--at` answers for no earlier moment](restore/restore-ends-past-answers.md)
- [After a restore, another tenant took a floating address that was in use](restore/restore-forgot-floating-rests.md)
- [A restore forgot the NAT addresses that came after its backup](restore/restore-forgot-nat-addresses.md)
- [After a restore, a stopped VM with no disk looked sound](restore/restore-hid-stopped-vms-loss.md)
- [A change that was pending in a backup never shows when it was enforced](restore/restore-loses-enforced-time.md)
- [After a restore, `status` says that hosts which hold leases have not joined](restore/restore-misnames-moved-witnesses.md)
- [In a restore, VMs' packets reached the controller](restore/restore-opens-controller.md)
- [`restore` refused a freshly formatted disk](restore/restore-refused-fresh-disk.md)
- [A restore opened floating pools and resolvers that had been removed](restore/restore-reopened-pools.md)
- [A restore gave a floating address back with no rest](restore/restore-returned-floating-address.md)
- [A controller could be restored at a VM's address](restore/restored-inside-a-pool.md)
- [A restore with `--resume-all` gave a floating address back with no rest](restore/resume-all-skipped-floating-rest.md)
- [A restore's review revived tokens that had been ended](restore/review-revived-ended-tokens.md)
- [A restore's review erased the past of floating pools](restore/review-rewrote-past-of-pools.md)
- [A restore's review ended the doubt about old tokens](restore/review-settled-old-tokens.md)
- [After a restore, a running host was shown as off, and could be declared off](restore/running-host-shown-off.md)
- [After a salvage, a disk booted that its live move had given up](restore/salvage-booted-given-up-disk.md)
- [`salvage` writes uncommitted changes into the live history](restore/salvage-forges-history.md)
- [Salvage called another history committed](restore/salvage-ignored-the-checks.md)
- [`restore` dates a salvaged state by when `salvage` ran](restore/salvage-misdates-state.md)
- [`salvage` does not notice that the log has lost its end](restore/salvage-misses-lost-end.md)
- [`salvage` of a deposed leader replaces a newer backup](restore/salvage-prefers-deposed-leader.md)
- [`salvage` silently stops at damage in an earlier segment](restore/salvage-stops-at-earlier-segment.md)
- [After a second restore, a copied-over guest fails one more start](restore/second-restore-copy-crashes-twice.md)
- [An address has two holders after a second restore, or an upgrade in the hold](restore/second-restore-doubles-address.md)
- [A second restore ended a public pool's rest](restore/second-restore-ended-a-rest.md)
- [A second restore took every floating address from its VM](restore/second-restore-rested-every-address.md)
- [A restore let a deleted tenant's id be issued again](restore/tenant-id-issued-again.md)
- [A host that cannot be called never finds new controllers](restore/uncalled-host-never-returns.md)
- [A tenant took back an address with no rest after a restore](restore/unconfirmed-release-skipped-rest.md)
- [After a restore, `vm unrescue` was confirmed while the rescue system ran on](restore/unrescue-did-nothing.md)
- [VMs reached a controller that was restored at a new address](restore/vms-reached-restored-controller.md)
- [After a salvage, `wait` confirms a change that the restore undid](restore/wait-confirms-undone-after-salvage.md)

## status

- [The console's forms refused what its pages showed](status/console-forms.md)
- [The console showed old data as new](status/console-showed-old-health.md)
- [`declare-off` blamed the quorum just after an election](status/declare-off-blamed-the-quorum.md)
- [A follower raised alerts about a healthy fleet](status/false-alerts.md)
- [A sound controller 180 ms away "cannot be reached"](status/far-controller-unreachable.md)
- [`status` is healthy while a pull hangs](status/hung-pull-shown-healthy.md) (superseded)
- [A restart reset the age of a stuck rollout](status/restart-reset-rollouts-age.md)
- [A cut-off controller shows its status to a revoked token](status/revoked-token-reads-status.md)
- [`status` and `/readyz` assumed health](status/status-assumed-health.md)
- [One lost SYN makes `status` name a cut](status/status-fails-on-one-lost-syn.md)
- [`status` missed a stuck voter](status/status-missed-stuck-voter.md)
- [The leader's `status` misses a cut between two followers](status/status-misses-cut-between-followers.md)
- [`status` named nobody for a tenant's deletion that waited](status/status-named-no-deleted-tenant.md)
- [With no quorum, `status` timed out for a distant operator](status/status-times-out-from-afar.md)
- [A controller that is catching up shows healthy hosts with no lease](status/wiped-controller-shows-no-lease.md)
- [A frozen leader fired `PalisadeRolloutStuck` as it woke](status/woken-leader-fired-alert.md)

## terraform

- [Each set of blocks waited out an outage in turn](terraform/blocks-waited-out-outage-in-turn.md)
- [An interrupted change of owner left blocks that no state had](terraform/changed-owner-stranded-blocks.md)
- [A corrected date locked a state, and left a removed address attached](terraform/date-served-as-identity.md)
- [`if_taken` and `since` matched nothing after the date was set back](terraform/date-set-back-matched-nothing.md)
- [Terraform said nothing of a guest that had ignored its resize](terraform/ignored-resize-unmentioned.md)
- [A new interval set back the number of snapshots kept](terraform/interval-reset-keep.md)
- [A plan that could leak only warned](terraform/leaking-plan-only-warned.md)
- [A policy that had only address lists could not be imported](terraform/list-policy-could-not-be-imported.md)
- [Blocks were handed to a resource that had taken them already](terraform/lost-answer-stranded-blocks.md)
- [Sets of blocks that fitted the quota could not be merged](terraform/merged-blocks-never-applied.md)
- [A resource that changed its owner was handed no blocks](terraform/new-owner-got-no-handover.md)
- [A replaced VM was left behind after a failed successor](terraform/old-vm-outlived-failed-successor.md)
- [A replaced VM was left behind for a VM that was not its successor](terraform/old-vm-stayed-for-unrelated-one.md)
- [Taking `members` off a group removed VMs that named it themselves](terraform/policy-dropped-own-membership.md)
- [A policy ignored a lasting rule beside its timed twin](terraform/policy-ignored-lasting-twin.md)
- [A policy took over a group and a list that were made after its plan](terraform/policy-took-unplanned-group.md)
- [An interrupted update dropped a range from the state](terraform/range-update-orphaned.md)
- [No apply ended the pause that a restore begins](terraform/restores-pause-never-ended.md)
- [A block that its giver only shortened was not handed over](terraform/shortened-block-not-handed-over.md)
- [A label with a space around its key showed drift for ever](terraform/spaced-label-drifted.md)
- [Blocks were lifted for a replacement that was checked only in part](terraform/terraform-blocks-checked-alone.md)
- [Terraform lifted blocks for a list that was over the quota](terraform/terraform-blocks-over-quota.md)
- [Terraform said "No changes" of a crashed VM](terraform/terraform-crashed-vm.md) (superseded)
- [A deposed resource reset its successor's limits](terraform/terraform-deposed-limits-reset.md)
- [A destroy's plan showed rules as going that would stay](terraform/terraform-destroy-showed-others-rules.md)
- [A saved plan took an address from a VM that it had not shown](terraform/terraform-detached-unplanned.md)
- [After a killed apply, Terraform revoked nothing](terraform/terraform-disowned-rules.md) (superseded)
- [A replacement deleted the old disk before its successor had started](terraform/terraform-failed-successor.md)
- [Terraform said "destroyed" once an unanswered create's key was forgotten](terraform/terraform-forgotten-create.md)
- [An import of blocks was emptied by their old resource](terraform/terraform-import-lifted-blocks.md)
- [An import shared its former owner's mark](terraform/terraform-import-shared-mark.md) (superseded)
- [One Ctrl-C orphaned VMs and addresses](terraform/terraform-interrupt-orphans.md)
- [After one Ctrl-C, a destroy released another's address](terraform/terraform-interrupted-take.md)
- [With no refresh, an interrupted apply's membership stayed](terraform/terraform-kept-membership.md)
- [An unanswered grant took effect after its destroy](terraform/terraform-late-grant.md)
- [A snapshot's unanswered delete landed later](terraform/terraform-late-snapshot-delete.md)
- [An interrupted update arrived late, and undid a revocation](terraform/terraform-late-update.md)
- [Terraform lifted a block that no plan had shown](terraform/terraform-lifted-unplanned-blocks.md)
- [A limited token's run orphaned an unanswered floating address](terraform/terraform-limited-token-orphan.md)
- [A VM lost its Terraform limits](terraform/terraform-limits-lost.md)
- [Limits stayed with a name's former VM](terraform/terraform-limits-on-former-vm.md)
- [Rules of an old state could not be replaced create first](terraform/terraform-old-rules-taken-for-hand-made.md)
- [Changing `by` lifted the other owner's blocks](terraform/terraform-owner-change-lifted-blocks.md)
- [A change of owner took over the operator's copy of a block](terraform/terraform-owner-change-merged-copies.md)
- [An update gave a name another meaning than its plan had](terraform/terraform-plan-followed-a-name.md)
- [A saved plan granted to the next holder of a name](terraform/terraform-plan-followed-a-new-name.md)
- [Settling a lost replacement deleted the old VM](terraform/terraform-recall-deleted-old-vm.md)
- [A renamed resource lifted blocks that the configuration still had](terraform/terraform-rename-lifted-blocks.md)
- [Terraform left access open and said "No changes"](terraform/terraform-said-no-changes.md)
- [With a provider alias, a reference by name stayed with the old object](terraform/terraform-second-provider-old-name.md)
- [Terraform said nothing of a VM in quarantine](terraform/terraform-silent-on-quarantine.md)
- [Terraform refused two plans with snapshots, for untrue reasons](terraform/terraform-snapshot-refusals.md)
- [A stop during a suspension passed for done](terraform/terraform-stop-in-suspension.md)
- [A disk was deleted for a successor that had never run](terraform/terraform-stopped-successor.md)
- [Tainted rules with `create_before_destroy` could not revoke](terraform/terraform-tainted-rules-cannot-revoke.md) (superseded)
- [Terraform destroyed or changed what was not its to change](terraform/terraform-took-what-was-not-its-own.md)
- [Access outlasted a Terraform rule's `until`](terraform/terraform-until-never-ended.md)
- [A Terraform update of a label undid a revocation](terraform/terraform-update-undid-revocation.md)
- [A plan's warning missed leaks](terraform/terraform-warning-missed-leaks.md)
- [A successful Terraform apply wiped groups' rules](terraform/terraform-wiped-rules.md) (superseded)
- [A block was not handed to a resource that had it only for a time](terraform/timed-copy-hid-heir.md)
- [A block's timed twin hid that its permanent line had gone](terraform/timed-twin-hid-drift.md)
- [A `tofu test` failed for steps of its earlier plans](terraform/tofu-test-mixed-its-plans.md)
- [A limit that an interrupted update had added stayed](terraform/unanswered-limit-stayed.md)
- [A plan that leaked through an unknown value only warned](terraform/unknown-value-leaked.md)
- [A VM's update failed as a policy deleted the group that it was leaving](terraform/vm-left-a-deleted-group.md)

## tests

- [The bench's tests failed on a busy machine](tests/bench-failed-when-busy.md)
- [The checks excused late changes](tests/checks-excused-lateness.md)
- [Tests of copies that resume had 600 ms to do so](tests/copies-had-little-patience.md)
- [One test left the bench's later drivers collecting garbage](tests/drivers-collected-garbage.md)
- [Timers that were due from the start crashed the race detector](tests/due-timers-crashed-race-detector.md)
- [A limit on file sizes failed `go test` itself](tests/file-limit-failed-test-log.md)
- [Tests of disks' streams, and of the largest list, ran out of time in CI](tests/handshakes-timed-out-beside-floods.md)
- [Limits were loosened after failures](tests/limits-loosened.md)
- [The test of a lost SYN raced the clock](tests/lost-syn-raced-the-clock.md)
- [Nothing checked most of the manual's examples](tests/manuals-examples-never-ran.md)
- [A mutant of names was no longer caught](tests/mutant-of-names-survived.md)
- [The mutant that books a batch twice survived](tests/mutant-of-usage-survived.md)
- [Mutants of the preview survived its property test](tests/mutants-of-previews-survived.md)
- [CI ran none of the known issues' scripts](tests/no-known-issues-script-ran.md)
- [A test of the trail retried for ever](tests/page-test-retried-for-ever.md)
- [No test rolled a patch release through a cluster](tests/patches-rolled-untested.md)
- [The bench excused stalls that the product caused](tests/products-stall-was-excused.md)
- [The provider's tests used up their floating pool](tests/providers-tests-used-up-their-pool.md)
- [The rolling upgrade's test compared the machine's free room](tests/rolling-test-compared-free-room.md)
- [The test of a stalled reader counted another reader's cut](tests/second-reader-was-cut-off.md)
- [A simulated leader handed over though its disk was quick](tests/simulated-write-dated-from-last-tick.md)
- [Two checks of the simulation missed a part of what hosts did](tests/simulation-missed-what-hosts-said.md)
- [The simulation of live moves relied on given-up disks booting](tests/simulation-relied-on-given-up-disks-booting.md)
- [The simulation took an agent's word for its fences, and excused early sheds](tests/simulation-took-agents-word.md)
- [A slow restart in an outage darkened both of a test's hosts](tests/slow-restart-darkened-both-hosts.md)
- [The simulation took a late report for one from before a restore](tests/start-rests-on-backups-report.md)
- [The checker missed a wait that an election had begun again](tests/tenant-came-during-a-renewed-wait.md)
- [Fixes had left some tests narrower than before](tests/tests-narrowed-by-fixes.md)
- [The test of the upgrade from 0.2.3 timed the tests beside it](tests/upgrade-gap-timed-neighbours.md)
- [A test of the upgrade took the old release's log for the new one's](tests/upgrade-wait-read-old-log.md)
- [A controller in a test took over 10 s to open its folder](tests/write-back-stalled-clusters.md)

## upgrades

- [A refused grant of 0.4.0 passed the checks in three more ways](upgrades/altered-state-accepted.md)
- [The upgrade's check passed a host that would take no new VM](upgrades/check-missed-direct-io.md)
- [One damaged history halted sound controllers at the upgrade](upgrades/damaged-history-halted-upgrade.md)
- [One agent that restarted early made every controller panic](upgrades/early-agent-crashes-controllers.md)
- [An agent that is upgraded before the controllers deletes no disk](upgrades/early-agent-keeps-disks.md) (superseded)
- [A restart and a later flush reset connections from 0.3.0](upgrades/flush-reset-upgraded-connections.md) (superseded)
- [A folder on which 0.6.0 panics or halts had no way on](upgrades/folder-that-06-cannot-start.md)
- [A retried `tenant delete` was confirmed early in a half-upgraded cluster](upgrades/half-upgraded-confirms-tenant-delete.md) (superseded)
- [The host's connections killed VMs' older ones](upgrades/host-reset-upgraded-connections.md) (superseded)
- [A folder that had never run could not be upgraded](upgrades/never-started-folder-hangs.md)
- [A restore during the upgrade deleted a guest's disk](upgrades/old-order-deleted-new-disk.md) (superseded)
- [A VM that reboots in the upgrade's takeover loses answers for seconds](upgrades/reboot-in-takeover-loses-answers.md) (superseded)
- [A reboot waited for the whole takeover](upgrades/reboot-waited-for-takeover.md) (superseded)
- [A refused grant that 0.4.0 had replayed passed the upgrade's check](upgrades/refused-grant-survived-upgrade.md)
- [The manual's remedy for altered folders could leave no quorum](upgrades/remedy-left-no-quorum.md)
- [The upgrade refused a folder whose state was sound](upgrades/sound-folder-refused.md)
- [Histories of different lengths halted controllers at the upgrade](upgrades/uneven-histories-halted-upgrade.md)
- [A shutdown returned no lease, and a removal left guests to lose their power](upgrades/units-stop-in-the-wrong-order.md)
- [A kept folder of 0.3.0 is not taken back](upgrades/unlabelled-folder-stays-kept.md) (superseded)
- [The upgrade brought back a rule whose removal was confirmed](upgrades/upgrade-brought-revoked-rule-back.md)
- [The upgrade gave one tenant's answers to another](upgrades/upgrade-crossed-tenants-flows.md) (superseded)
- [The upgrade from 0.4.0 deleted tokens that had not expired](upgrades/upgrade-deleted-live-tokens.md)
- [The upgrade drops some SYNs of new connections](upgrades/upgrade-drops-new-connections.md) (superseded)
- [After the upgrade, a VM got answers meant for its host's containers](upgrades/upgrade-gave-containers-answers-to-vm.md) (superseded)
- [The upgrade handed the host's own connections to a VM](upgrades/upgrade-gave-hosts-connection-to-vm.md) (superseded)
- [A neighbour's new connections ended old ones during the upgrade](upgrades/upgrade-lets-neighbour-end-connections.md) (superseded)
- [The upgrade lost UDP flows that opened during it](upgrades/upgrade-lost-datagrams.md) (superseded)
- [In the upgrade, an address's next owner got the old VM's masqueraded flows](upgrades/upgrade-next-owner-inherited-nat.md) (superseded)
- [Across the upgrade, a retry was refused as another request](upgrades/upgrade-refused-retry.md) (superseded)
- [An upgrade from 0.4.0 would have replayed the log without its maintenances](upgrades/upgrade-replayed-without-maintenance.md)
- [Connections that opened during the upgrade were reset](upgrades/upgrade-reset-new-connections.md) (superseded)
- [The upgrade brought a discarded disk back](upgrades/upgrade-revived-disk.md) (superseded)
- [The way back left stores read-only](upgrades/way-back-meets-the-seal.md)

## usage

- [A backup left damaged usage out, and said nothing](usage/backup-silently-lacked-usage.md)
- [Daily reports lost or doubled an hour where clocks change at midnight](usage/days-did-not-tile.md)
- [VMs on dead hosts were billed if most witnesses died too](usage/dead-hosts-were-billed.md)
- [Clocks that were fast for a while misdate usage](usage/fast-clocks-misdate-usage.md)
- [A change of leader lost seconds of usage](usage/gap-at-a-change-of-leader.md)
- [A VM whose start was held up was billed](usage/guest-that-was-off-was-billed.md)
- [A step of a host's clock billed a stopped VM](usage/host-clock-misdated-runs.md)
- [A guest that ignored a resize was billed for its new size](usage/ignored-resize-was-billed.md)
- [`--to 'Jan 9'` left that day out](usage/last-day-left-out.md)
- [A host that came back with an old folder lost bytes, and nothing said so](usage/lost-file-left-bytes-unmarked.md)
- [A guest that moved as an outage began lost its hours](usage/moved-guest-lost-hours.md)
- [An outage of the controllers lost its hours](usage/outage-lost-hours.md)
- [A power cut loses the bytes since the last save](usage/power-cut-loses-last-bytes.md)
- [`controller remove` took the only sound copy of some usage](usage/removal-took-last-sound-copy.md)
- [Draining and removing a host lost its last bytes, unmarked](usage/removed-host-lost-bytes.md)
- [An agent's restart in a review lost later VMs' hours, with no mark](usage/restart-in-review-lost-disk-hours.md)
- [An agent that restarted in a review recorded no hours](usage/restarted-agent-lost-review-hours.md)
- [VMs that came to a host after the backup lost the review's hours](usage/review-lost-hours-of-later-vms.md)
- [Running VMs got no hours during a restore's review](usage/review-was-not-billed.md)
- [`controller salvage` renamed damaged files of usage](usage/salvage-renamed-files.md)
- [`status` did not wait for a new controller's copy of usage](usage/status-missed-uncopied-usage.md)
