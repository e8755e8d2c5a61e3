# The journal

The journal records how Palisade came to its design: each problem, the options that were tried, their numbers, and what failed.
A page describes the code as it was when the page was written. [The manual](../docs/README.md) describes it as it is.

## Decisions that still hold

Read these first. The rest of the design follows from them.

| decision | the question that it answers |
| --- | --- |
| [How a change reaches the hosts](decisions/update-scheme.md) | Hosts cannot switch at one instant, so how is no packet wrongly allowed or dropped while a change spreads? |
| [The lease](decisions/lease.md) | How can a change be confirmed when a host never answers? |
| [Witnesses](decisions/witnesses.md) | How does traffic go on while the controllers are down? |
| [Renewals have a path of their own](decisions/own-path.md) | Why does a backlog of changes cost no host its lease? |
| [Editions, lanes and tallies](decisions/lanes.md) | How do updates reach thousands of hosts? |
| [The kernel filter in eBPF](decisions/kernel-filter.md) | How does a host judge each packet? |
| [A result counts once most voters have repeated it](decisions/repeated-results.md) | What stops a faulty controller from giving a wrong answer? |
| [The layers of the state](decisions/state-layers.md) | How is the state machine's code divided? |
| [Groups and VMs in pages](decisions/pages.md) | How does a controller hold a region's state in memory? |
| [The log's window follows the applier's line](decisions/line.md) | How many writes does a busy controller let in? |
| [One cluster clock](decisions/cluster-clock.md) | When does a rule or a token expire, if the machines' clocks are wrong? |
| [Disks and stores are records](decisions/disk-records.md) | How does a host know which copy of a disk may boot? |
| [Old data crosses a bridge](decisions/bridge.md) | How does the data of earlier releases open? |
| [The simulation](decisions/simulation.md) | How are faults that last milliseconds tested? |

### Hold in full

- [Address lists: an outside end has groups too](decisions/address-lists.md)
- [Small tenants' changes go ahead of a flood's rounds](decisions/ahead-of-a-flood.md)
- [A host is sent, reconciles and reports only the VMs that changed](decisions/amendments.md)
- [The operator's own certificate](decisions/api-certificate.md)
- [A VM calls the API through its host](decisions/api-from-vms.md)
- [The API and its client](decisions/api.md)
- [What applying a change costs](decisions/apply-cost.md)
- [What a token may do](decisions/authority.md)
- [A backlog kept the log slow](decisions/backlog.md)
- [The bench](decisions/bench.md)
- [Blocks](decisions/blocks.md)
- [The bridge of 0.6, and a release that ends its own log](decisions/bridge-0.6.md)
- [Old data crosses a bridge](decisions/bridge.md)
- [Asking a bucket for its versions](decisions/bucket-versions.md)
- [One budget of time for each tenant, and a pace for its clients](decisions/budget.md)
- [Room in the kernel's cells](decisions/cells.md)
- [The checker](decisions/checker.md)
- [CI](decisions/ci.md)
- [Closing networks, not addresses](decisions/closed-networks.md)
- [One cluster clock](decisions/cluster-clock.md)
- [A cold return](decisions/cold-return.md)
- [Why a commit was slow, and what starts a spell](decisions/commit-path.md)
- [A trail with every effect](decisions/complete-trail.md)
- [A survey reports only what a sync has confirmed](decisions/confirmed-facts.md)
- [A console that acts](decisions/console-that-acts.md)
- [One owner for each name under .internal](decisions/delegated-zones.md)
- [Reading and writing disk files](decisions/disk-files.md)
- [Moving a disk between hosts](decisions/disk-moves.md)
- [Disks and stores are records](decisions/disk-records.md)
- [Snapshots of disks](decisions/disk-snapshots.md)
- [Rules by DNS name: an answer is a fact, and only a rule permits](decisions/dns-rules.md)
- [Edits of one change](decisions/edits-of-one-change.md)
- [Serving hosts from event loops](decisions/event-loops.md)
- [Events are the history's records, dealt off the applier](decisions/events.md)
- [What one client can take](decisions/exhaustion.md)
- [Fewer trips for a change](decisions/fewer-trips.md)
- [A host asks its peers for the controllers](decisions/finding-controllers.md)
- [A session holds no barrier before its first grant](decisions/first-grant.md)
- [Leaving a flood of reads in its connections](decisions/floods.md)
- [Flows that a tenant can see, and who had a port](decisions/flows.md)
- [A slow change takes one request](decisions/following.md)
- [Less garbage, and fewer pointers](decisions/garbage.md)
- [A large tenant's VMs are gathered on its hosts](decisions/gathering.md)
- [Real guests](decisions/guests.md)
- [What a controller's stop or loss costs](decisions/handover.md)
- [A full history is thinned in sweeps](decisions/history-sweeps.md)
- [Which HTTP server, and what a read waits for](decisions/http2.md)
- [Identity: who may speak, and how a machine gets in](decisions/identity.md)
- [What a change revokes, grants and costs](decisions/impact.md)
- [A whole fleet joins at once](decisions/joins.md)
- [The kernel filter in eBPF](decisions/kernel-filter.md)
- [Editions, lanes and tallies](decisions/lanes.md)
- [A zone of 4,000 hosts is lost, and returns](decisions/large-zone.md)
- [What a host's counts of bytes can lose](decisions/last-counts.md)
- [Leases that count from the last grant](decisions/last-grant.md)
- [A request destroys nothing that is newer than its date](decisions/late-requests.md)
- [The layout, and a cold review of it](decisions/layout.md)
- [A Terraform plan that can leak fails](decisions/leaking-plans-fail.md)
- [Limits of bandwidth and disk](decisions/limits.md)
- [The log's window follows the applier's line](decisions/line.md)
- [A list's shape is decided once for its file](decisions/list-shape.md)
- [Live moves](decisions/live-moves.md)
- [The lost page, and the large guest that did not move](decisions/lost-page.md)
- [The models](decisions/model.md)
- [Mutants as overlays](decisions/mutants.md)
- [Names without guesses](decisions/names-without-guesses.md)
- [Masquerading without guesses](decisions/nat.md)
- [Storing what a write still asks](decisions/operations.md)
- [The log itself shows an outage](decisions/outages-in-the-log.md)
- [Renewals have a path of their own](decisions/own-path.md)
- [Tenants' own ranges: an address in one is a VM's or nobody's](decisions/own-ranges.md)
- [Getting 2,000 changes a second to 4,000 hosts](decisions/pacing.md)
- [The packet path of the userspace filter](decisions/packet-path.md)
- [Groups and VMs in pages](decisions/pages.md)
- [Applying tenants in parallel](decisions/parallel-apply.md)
- [Patience only for hosts that show life](decisions/patience.md)
- [Placement: zones, spread groups and a large fleet](decisions/placement.md)
- [A Terraform plan pins its guess at an unknown id](decisions/plans-pin-unknown-ids.md)
- [Never cutting a guest's power unasked](decisions/power.md)
- [Public addresses](decisions/public-addresses.md)
- [One way to pull](decisions/pulls.md)
- [Quarantine](decisions/quarantine.md)
- [A verdict on a region, on one machine](decisions/region-on-one-machine.md)
- [Designs for leases that were not built](decisions/rejected-leases.md)
- [Renewing guests in place](decisions/renewal.md)
- [A result counts once most voters have repeated it](decisions/repeated-results.md)
- [Rescue](decisions/rescue.md)
- [The restarted voter](decisions/restarted-voter.md)
- [A restore reopens nothing](decisions/restore-review.md)
- [Backup and restore](decisions/restore.md)
- [A host that shuts down gives its lease back](decisions/returned-leases.md)
- [Rule sets: what does a Terraform resource own?](decisions/rule-sets.md)
- [The CLI and the console: say only what is known](decisions/saying-only-what-is-known.md)
- [The log schedules snapshots, and a recovery is a switch of disks](decisions/schedules-and-recovery.md)
- [A whole tenant, or only what a host needs](decisions/scoped-delivery.md)
- [Keys, user data and dry runs](decisions/seeds-and-dry-runs.md)
- [The serial console](decisions/serial-console.md)
- [Callers of `status` share a check](decisions/shared-status.md)
- [A flooded host sheds the tenant](decisions/shedding.md)
- [A new address is shut by its own machine](decisions/shield.md)
- [A sign-in rule is a token, and tasks are a list of what is open](decisions/sign-in.md)
- [The simulation](decisions/simulation.md)
- [Finding a host that is slow](decisions/slow-hosts.md)
- [The snapshots' keys](decisions/snapshot-keys.md)
- [A small tree of our own beneath the sorted containers](decisions/sorted-containers.md)
- [The layers of the state](decisions/state-layers.md)
- [The store is sealed](decisions/store-seal.md)
- [Stub hosts](decisions/stub-hosts.md)
- [Summonses: a healthy host is not fenced for its controller](decisions/summons.md)
- [Suspending a large tenant](decisions/suspension.md)
- [Letting a swap take its allowance in advance](decisions/swaps-in-advance.md)
- [A switch of disks is noted after it is decided, and before the new disk boots](decisions/switch-notes.md)
- [Terraform: finding the tainted resources of a plan](decisions/terraform-tainted.md)
- [Terraform: one resource for one object](decisions/terraform-whole-objects.md)
- [Judging tokens on facts that hold](decisions/token-authority.md)
- [The tunnel's secret](decisions/tunnel-secret.md)
- [One reader of typed times](decisions/typed-times.md)
- [A history must clear the time on 0.4.0](decisions/uncleared-tenants.md)
- [Billing a time that no controller watched](decisions/unwatched-time.md)
- [How a change reaches the hosts](decisions/update-scheme.md)
- [Usage](decisions/usage.md)
- [What a barrier waits for on its way to hosts](decisions/waits-at-hosts.md)
- [Windows in pages, and the feed in segments](decisions/windows.md)
- [Witnesses](decisions/witnesses.md)
- [What a zone's return waited for](decisions/zone-return.md)

### Hold in part

Each says which part has been replaced, and links to its successor.

- [Admission: what to refuse, and when](decisions/admission.md)
- [Who holds the bucket's key](decisions/bucket-signatures.md)
- [Keeping the collector out of the applier's way](decisions/collections.md)
- [Rules and blocks that expire](decisions/expiry.md)
- [One fair queue, and what stands before it](decisions/fair-queue.md)
- [Floating addresses](decisions/floating-addresses.md)
- [Keeping history](decisions/history.md)
- [Knowing that hosts have fallen behind](decisions/host-lag.md)
- [The lease](decisions/lease.md)
- [The link: sealed datagrams that any replica can send](decisions/link.md)
- [Names](decisions/names.md)
- [One way to upgrade](decisions/one-way-to-upgrade.md)
- [How replicas check their state](decisions/replica-checks.md)
- [Rounds, relays and scoped delivery](decisions/rounds.md)
- [The scheduler under faults and floods](decisions/scheduler-under-faults.md)
- [One scheduler in place of five throttles](decisions/scheduler.md)
- [Readers get frozen copies of the state](decisions/snapshots.md)
- [The state machine](decisions/state-machine.md)
- [The store](decisions/store.md)
- [Terraform: a replacement that is refused](decisions/terraform-replacements.md)
- [Terraform: what is a resource?](decisions/terraform.md)

## Superseded decisions

- [The nftables filter](decisions/nftables.md)
- [The upgrade from 0.2.3](decisions/upgrade.md)

## Details

These hold corner cases and mechanisms that are too fine for the manual.

- [Address lists: details](details/address-lists.md)
- [Details of admission](details/admission.md)
- [Details of the architecture](details/architecture.md)
- [Details of the audit](details/audit.md)
- [Snapshots, recovery, export and import: details](details/backups.md)
- [Blocks and expiry: details](details/blocks.md)
- [The web console: details](details/console.md)
- [Details of disks](details/disks.md)
- [Events: details](details/events.md)
- [Floating addresses: details](details/floating-addresses.md)
- [Flows and abuse reports: details](details/flows.md)
- [Details of guests](details/guests.md)
- [History: details](details/history.md)
- [Details of the kernel filter](details/kernel-filter.md)
- [Limits of bandwidth and disk: details](details/limits.md)
- [Details of the link to hosts](details/link.md)
- [Details of the log](details/log.md)
- [Details of moves](details/moves.md)
- [Names: details](details/names.md)
- [Details of masquerading](details/nat.md)
- [Details of the network around the VMs](details/network.md)
- [Details of operations](details/operations.md)
- [Quarantine and suspension: details](details/quarantine.md)
- [Details of the API](details/reference.md)
- [The serial console and rescue: details](details/rescue.md)
- [Details of the snapshot repository](details/snapshots.md)
- [Terraform: details](details/terraform.md)
- [Details of time](details/time.md)
- [Details of the upgrade](details/upgrade.md)
- [Usage: details](details/usage.md)
- [Zones and spread groups: details](details/zones.md)

## Measurements and audits

- [The audit up to release 0.2.3](measurements/audit-0.2.md)
- [The audit of release 0.4](measurements/audit-0.4.md)
- [The audit of release 0.5](measurements/audit-0.5.md)
- [An audit from the outside](measurements/audit.md) (partly superseded)
- [The baseline](measurements/baseline.md)
- [The cases of earlier bugs, on 0.6](measurements/cases-0.6.md)
- [What the fixes of 0.3.1 cost](measurements/cost-of-0.3.1.md)
- [What the fixes of 0.5.0 cost](measurements/cost-of-0.5.0.md)
- [What the fixes of root causes cost at the peak](measurements/cost-of-root-fixes.md)
- [The fault workloads at 4,000 hosts](measurements/faults-at-size.md)
- [Five times Kestrel on five controllers](measurements/five-times-kestrel.md)
- [A controller's memory over half an hour](measurements/half-an-hour.md)
- [What a question about the past costs](measurements/history-parts.md)
- [What an update costs a packed host](measurements/host-apply.md)
- [Why kernel hosts were slower than packed ones](measurements/kernel-hosts.md)
- [What the log costs its leader](measurements/log-cost.md)
- [Faults on separate machines](measurements/machine-faults.md)
- [Which machine's figure to give](measurements/measuring.md)
- [The backlog after an outage](measurements/outage-backlog.md)
- [The manual on a real system](measurements/real-systems.md)
- [The last record of release 0.5.0](measurements/record-0.5.md)
- [The record of release 0.6.0](measurements/record-0.6.md)
- [The runs behind the figures of 0.4.0](measurements/release-0.4.0.md)
- [The runs behind the figures of 0.5.0](measurements/release-0.5.0.md)
- [The runs behind the figures of 0.6.0](measurements/release-0.6.0.md)
- [What a request costs](measurements/request-cost.md)
- [Reviews of changed tests](measurements/reviews.md)
- [Five times Kestrel, and faults on real machines](measurements/scale.md)
- [Fresh seeds of the simulation, on 0.6](measurements/seeds-0.6.md)
- [A region, and 20,000 hosts, on separate machines](measurements/separate-machines.md) (partly superseded)
- [Hosts that are short of CPU](measurements/starved-hosts.md)
- [Where a region's time goes](measurements/where-time-goes.md)
- [What a write costs](measurements/write-path.md) (partly superseded)

## Bugs

[The index of bugs](bugs/README.md) lists them by area. Where a page names a bug by a number, [this table](bug-numbers.md) says which it is.
The testers, reviewers and auditors that the journal mentions were language models.

After adding a page, run `journal/index.sh` to update both indexes.
