# The bugs of release 0.3.0, by number

The bugs that were known in release 0.3.0 were numbered before the work on 0.3.1, and the journal's pages refer to each other by those numbers.
This table gives the pages that describe each. [The index](README.md) also has the bugs that were found later, which have no number.

| bug | described in |
| --- | --- |
| 1 | [The kernel filter failed open](bugs/filter/filter-failed-open.md) |
| 2 | [A restore's hold confirmed what the backup already satisfied](bugs/restore/restore-confirms-no-op.md) |
| 3 | [A controller on an old disk confirms what no host applies](bugs/log/old-disk.md) |
| 4 | [Null, empty and zero passed for absent](bugs/api/null-for-absent.md) |
| 5 | [Revoked witnesses vouch for each other for ever](bugs/leases/revoked-witnesses.md) |
| 6 | [An address's next owner got the old VM's masqueraded flows](bugs/nat/next-owner-inherited-nat.md) |
| 7 | [Two VMs held one address after a restore](bugs/restore/address-held-twice-after-restore.md) |
| 8 | [Idempotency keys were forgotten in seconds](bugs/api/keys-forgotten.md) |
| 9 | [One controller's clock revived or deleted tokens](bugs/api/one-clock-judged-tokens.md) |
| 10 | [A leaked token's child outlived its revocation](bugs/api/token-sheds-children.md) |
| 11 | [`wait` called another tenant's version enforced](bugs/api/wait-for-another-tenants-version.md) |
| 12 | [A lagging replica resolved names, and listed leases, in its old state](bugs/api/stale-names.md) |
| 13 | [A list was confirmed before a grant that it kept](bugs/api/list-confirmed-before-its-grant.md) |
| 14 | [A second drain said enforced at once](bugs/api/second-drain-says-enforced.md) |
| 15 | [A grant was confirmed while a slow host denied its tenant](bugs/link/grant-confirmed-while-host-loads.md) |
| 16 | [`explain` and the console called a change in force too soon](bugs/history/explain-misses-rollout.md) |
| 17 | [Stopped and deleted VMs ran on](bugs/guests/stopped-vm-ran-on.md) |
| 18 | [A VM's packets left with its private address](bugs/nat/private-address-left-host.md) |
| 19 | [A VM received what was meant for its host](bugs/nat/vm-shadowed-host-port.md) |
| 20 | [A VM reached a controller at its `--listen` address, and other hosts at their second ones](bugs/filter/controller-behind-nat.md) |
| 21 | [A clone took its host's lease, and the mark never cleared](bugs/leases/clone-not-refused.md) |
| 22 | [`If-Match` was ignored on some routes, and missed some members](bugs/api/if-match-ignored.md); [Null, empty and zero passed for absent](bugs/api/null-for-absent.md) |
| 23 | [Null, empty and zero passed for absent](bugs/api/null-for-absent.md); [A connection outlived the detachment of its floating address](bugs/filter/connection-outlived-detach.md) |
| 24 | [A witness's fast clock ended another host's wait early](bugs/leases/fast-witness-clock.md); [A cloned witness let a lease outlive a restore](bugs/restore/clone-outlived-restore.md) |
| 25 | [Every controller panics as it becomes leader](bugs/log/restart-panics.md) |
| 26 | [Another tenant got a guest's disk and console](bugs/disks/disk-given-away.md) |
| 27 | [A guest that had run was moved, and its disk deleted](bugs/disks/guest-moved-after-it-ran.md) |
| 28 | [A host deleted every disk that its list lacked](bugs/disks/absence-deleted-disks.md) |
| 29 | [A guest booted blank and showed as running](bugs/disks/guest-booted-blank.md) |
| 30 | [A kill as a snapshot is noted destroys the data at the start after next](bugs/log/crash-while-noting-snapshot.md) |
| 31 | [A backup succeeds and cannot be restored](bugs/restore/backup-unrestorable.md) |
| 32 | [Reads, merges and checks outside the log](bugs/api/checks-outside-the-log.md) |
| 33 | [Reads, merges and checks outside the log](bugs/api/checks-outside-the-log.md) |
| 34 | [One bad bit makes a replica drop a committed change](bugs/log/log-record-type.md) |
| 35 | [A full disk is reported as a corrupt log](bugs/log/full-disk-called-corrupt.md) |
| 36 | [Replacing the controllers loses the history](bugs/history/replacing-loses-history.md) |
| 37 | [A wrong clock, or a flood, erases history](bugs/history/history-erased.md) |
| 38 | [`salvage` writes uncommitted changes into the live history](bugs/restore/salvage-forges-history.md) |
| 39 | [Damaged or deleted history goes unnoticed](bugs/history/history-damage-unseen.md) |
| 40 | [A power cut lost a new guest's base](bugs/disks/power-cut-lost-base.md) |
| 41 | [A small policy file took gigabytes, or minutes](bugs/overload/policy-file-cost.md) |
| 42 | [Idempotency keys were forgotten in seconds](bugs/api/keys-forgotten.md) |
| 43 | [A dead rack freezes the witnesses and relays](bugs/leases/dead-neighbours.md) |
| 44 | [One VM's fragments took its host dark](bugs/filter/fragments-darkened-host.md) |
| 45 | [One guest's trouble stopped the agent](bugs/disks/full-disk-stopped-agent.md); [Repairs and restarts waited for NAT sweeps and VMs' work](bugs/filter/repair-waited-for-vm-work.md); [An agent's restart darkens its host behind VM work](bugs/leases/slow-agent-restart.md) |
| 46 | [A hung history disk stops the log's applier](bugs/history/hung-history-disk.md); [A stalled log reader stops a leader, or darkens a host](bugs/log/stalled-log.md) |
| 47 | [One guest's trouble stopped the agent](bugs/disks/full-disk-stopped-agent.md); [Another qdisc, or a lack of descriptors, stopped the agent](bugs/filter/qdisc-and-descriptors-stopped-agent.md) |
| 48 | [One dead TCP connection keeps a host dark for minutes](bugs/link/dead-connection.md) |
| 49 | [Hosts never find a restored or replaced controller](bugs/link/controllers-never-found.md) |
| 50 | [No witnesses in a hold, after their restarts, or once a rack is lost](bugs/leases/panel-gaps.md) |
| 51 | [Two requests on a new HTTP/2 connection broke it](bugs/api/http2-header-table.md) |
| 52 | [One VM filled its host's table of flows, or took all its ports](bugs/nat/vm-filled-hosts-nat.md) |
| 53 | [Masquerading lost flows that were allowed](bugs/nat/nat-lost-allowed-flows.md) |
| 54 | [A tenant was given a host's address](bugs/filter/pool-holds-a-machine.md) |
| 55 | [A verdict's cost grew with the window](bugs/filter/verdict-cost.md) |
| 56 | [A host of over 4,095 tenants could never load a snapshot](bugs/filter/many-tenants.md) |
| 57 | [Large changes depose the leader on slow links](bugs/log/large-change-deposes-leader.md); [Slow voters elect nobody](bugs/log/slow-voters-elect-nobody.md) |
| 58 | [A stop waited for the image's download](bugs/guests/stop-waited-for-download.md); [A host whose clock is two years behind cannot pull](bugs/link/host-clock-years-off.md) |
| 59 | [A careless client killed a controller, and held up its neighbours](bugs/overload/careless-client.md) |
| 60 | [A successful Terraform apply wiped groups' rules](bugs/terraform/terraform-wiped-rules.md) |
| 61 | [Terraform left access open and said "No changes"](bugs/terraform/terraform-said-no-changes.md) |
| 62 | [Terraform destroyed or changed what was not its to change](bugs/terraform/terraform-took-what-was-not-its-own.md) |
| 63 | [One Ctrl-C orphaned VMs and addresses](bugs/terraform/terraform-interrupt-orphans.md) |
| 64 | [`status` and `/readyz` assumed health](bugs/status/status-assumed-health.md) |
| 65 | [Answers for a past time are wrong](bugs/history/past-out-of-order.md) |
| 66 | [Old reports and old numbers passed for new](bugs/guests/reports-without-order.md) |
| 67 | [A write that took effect got a refusal](bugs/api/done-but-refused.md); [Idempotency keys were forgotten in seconds](bugs/api/keys-forgotten.md) |
| 68 | [A lagging replica resolved names, and listed leases, in its old state](bugs/api/stale-names.md) |
| 69 | [The console showed old data as new](bugs/status/console-showed-old-health.md) |
| 70 | [`If-Match` was ignored on some routes, and missed some members](bugs/api/if-match-ignored.md); [A JSON export could not be applied, and one untrusted endpoint stopped failover](bugs/api/json-export-and-untrusted-endpoint.md) |
| 71 | [A follower raised alerts about a healthy fleet](bugs/status/false-alerts.md) |
| 72 | [Reads, merges and checks outside the log](bugs/api/checks-outside-the-log.md); [Null, empty and zero passed for absent](bugs/api/null-for-absent.md); [One controller's clock revived or deleted tokens](bugs/api/one-clock-judged-tokens.md) |
| 73 | [The console's forms refused what its pages showed](bugs/status/console-forms.md) |
| 74 | [A quiet tenant got 429 beside a busy one](bugs/overload/neighbour-causes-429.md); [A slowed controller refused writes](bugs/overload/slow-controller-refuses.md) |
| 75 | [One tenant's large changes made another's revocations late](bugs/overload/neighbour-delays-revocation.md) |
| 76 | [With no fault, a change was half a second late](bugs/link/late-with-no-fault.md) |
| 77 | [An outage's backlog, and controllers short of CPU, make revocations late](bugs/overload/backlog-and-short-cpu.md) |
| 78 | [Hosts lose their first leases as a large fleet joins](bugs/leases/leases-lost-as-fleet-joins.md); [A slow snapshot was never the last](bugs/link/snapshot-never-the-last.md); [Large changes of members are late or refused](bugs/overload/bulk-members-refused.md); [One tenant's edits darkened a host that was short of CPU](bugs/overload/tenant-swamps-slow-host.md) |
| 79 | [A slowed controller refused writes](bugs/overload/slow-controller-refuses.md) |
| 80 | [A barrier was held past 5.5 s](bugs/leases/barrier-held-past-bound.md) |
| 81 | [The checks excused late changes](bugs/tests/checks-excused-lateness.md) |
| 82 | [A grant waited for a load that had lost packets](bugs/link/load-lost-packets.md); [A slow snapshot was never the last](bugs/link/snapshot-never-the-last.md); [The checks excused late changes](bugs/tests/checks-excused-lateness.md) |
| 83 | [The bench's tests failed on a busy machine](bugs/tests/bench-failed-when-busy.md) |
