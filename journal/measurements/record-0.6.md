# The record of release 0.6.0

This page checks release 0.6.0 against the promises of its brief and its manual, under load and faults. The check was made by a language model that wrote none of the product.

**No run lost confirmed data, passed a packet after its revocation was confirmed, dropped an owed one, or missed or repeated an event.**
The bounds of 250 ms were missed in four of the five runs that judge them, on a machine that was up to seven times overloaded, so time is inconclusive. [Five smaller faults](#what-was-found) were found in answers and in the manual.

Of the 196 promises of [the earlier list](record-0.5.md#promises), 51 held, 83 held in the part that was tried, 3 were broken in time, 1 was broken and is fixed, and 58 were not checked. [What 0.6.0 adds](#the-new-features) is listed apart.

## The repeat, after the last fixes

All seven runs were repeated once at d8a7f7942, side by side on 32 cores with no other work, and **each held.** After that commit only documents and one known issue's workload changed.

| run | cores | seed |
| --- | --- | --- |
| audit | 10 | 136595 |
| audit-guests, untimed | 6 | 136597 |
| record, and then clients' `upgrade` | 8 | 136598, 136599 |
| clients' `features` | 4 | 136600 |
| clients' `tools` | 4 | 136601 |
| clients' `guests` | the same 8 as the last two | 136602 |

The checkers were those of the first pass, with [their corrections](#where-the-checkers-were-wrong), four of which made a check looser. Two of those faults have since been fixed, but the checks were not tightened again.
The counts above and the rest of this page are of the first pass. Tenants' own ranges came after it, and only the audit draws them.

## Method

Every controller and agent was the unchanged program, as a process in its own network namespace, with its disk on a tmpfs. Guests were emulated.
Up to six runs at a time shared 8 cores of a VM with 32, whose load with other work was 35 to 220. Each seed was new, and ran once. A seed fixes the order of faults, but not the load or the timing.

| checker | what it is |
| --- | --- |
| audit, audit-guests | The project's own [audit](../../docs/contributing/audit.md), the second with `--untimed`. |
| record | The load and model of [the last record](record-0.5.md#method), in its edition for 0.4.0 with [its mends](record-0.6.patch). It imports nothing of Palisade, and its source is not in this repository. |
| clients | A new program for what those two leave out, which imports nothing of Palisade either. Its source is in [a patch](record-0.6-clients.patch): apply that in an empty folder, and read `run`. |

`clients` has three controllers, five hosts and a router that plays the outside, a resolver and an identity provider. Its writers retry under keys until they have a verdict.
Each list, set of rules, token or certificate has one writer. A packet, lookup, handshake or use of a token may pass only if a value that could be in force allows it, and must pass if all such values do and its hosts are healthy.
A write counts as enforced from its answer or from its `rollout` event, whichever a client got first.

| plan | faults |
| --- | --- |
| `features` | The leader is killed, restarted, paused, cut off or wiped. A follower is killed, cut off or rolled back, or all controllers are killed. Meanwhile agents are killed or paused, and hosts are cut off. |
| `tools` | Under the same load but for Terraform, voters are replaced, hosts are drained or revoked, and backups are taken, each as the leader fails. At the end the cluster is restored, and its controller is killed after each step of the review. |
| `guests` | Three guests count on their disks, and are saved each minute while controllers fail. The host of two is cut off, and returns once they have been recovered. |
| `upgrade` | A cluster of 0.5.0 is upgraded under writes and packets. Controllers are killed five times while they convert, and the leader once as the agents restart. The faults of `features` follow. |

Each record of `record` was then spoiled in 28 ways, and each of `clients` in 5 to 24. The checkers caught every one, but for the case under [Where the checkers were wrong](#where-the-checkers-were-wrong).

## Runs

| run | checker | commit | seed | size | result |
| --- | --- | --- | --- | --- | --- |
| 1 | audit | d2f2b79b | 70101 | 50 faults, 31,711 changes, 1,240,700 packets | **late** |
| 2 | audit | 0ff9c6f1 | 70211 | 51 faults, 33,466 changes, 1,038,369 packets | **late** |
| 3 | audit-guests | d2f2b79b | 70102 | 52 faults, 61 live moves, 31 snapshots, 11 restores; 5 controllers | held |
| 4 | audit-guests | 0ff9c6f1 | 70213 | 53 faults, 64 live moves, 28 snapshots, 25 restores | held |
| 5 | record | d2f2b79b | 70103 | 64 faults, 16,807 writes, 1,698,786 packets | **late** |
| 6 | record | 0ff9c6f1 | 70214 | 60 faults, 15,004 writes, 1,436,268 packets | **late**, once the model was mended |
| 7 | `features` | d2f2b79b | 70104 | 56 faults, 73,071 calls, 246,506 probes | **findings 1 and 2** |
| 8 | `features` | 0ff9c6f1 | 70206 | 56 faults, 71,067 calls, 236,950 probes | held |
| 9 | `tools` | d2f2b79b | 70105 | 43 faults, 67,710 calls, 200,393 probes | **finding 1** |
| 10 | `tools` | 0ff9c6f1 | 70207 | 33 faults, 42,666 calls, 147,836 probes | held, but for one check that predated the manual |
| 11 | `guests` | d2f2b79b | 70106 | 46 faults, 1 recovery | **finding 3** |
| 12 | `guests` | d2f2b79b | 70107 | 28 faults, 2 recoveries | held, but for one misspelt command of the rig |
| 13 | `guests` | 0ff9c6f1 | 70208, 70228 | 28 and 25 faults, and 2 recoveries each; the second ends with a restore | held |
| 14 | `upgrade` | 0ff9c6f1 | 70205 | 20 faults, 19,078 calls, 53,509 probes | held |
| 15 | record | 3c79f259 | 70244 | 66 faults, 17,523 writes, 1,662,136 packets | held, **in time too**, once the model was mended |
| 16 | `features` | 3c79f259 | 70246 | 53 faults, 57,433 calls, 225,896 probes | held |
| 17 | `tools` | 3c79f259 | 70247 | 33 faults, 40,783 calls, 159,721 probes | held |
| 18 | `guests` | 3c79f259 | 70248 | 28 faults, 2 recoveries and a restore | held |
| 19 | `upgrade` | 3c79f259 | 70245, 70255 | 39 faults, 40,156 calls, 112,894 probes | held, but for one check of the first that contradicted the manual |
| 20 | `upgrade` | 3c79f259 | 70265 | 20 faults, 23,964 calls, 62,885 probes | held |

Three short trials, with seeds 1 to 3, came first, and showed findings 4 and 5. A run of `tools` with seed 70237 ended in a panic of the rig, and gave no verdict.
During all or part of runs 3, 4 and 11 to 13, a fault of the machine kept QEMU from locking its images.

## What was found

| | what happened | what was done |
| --- | --- | --- |
| 1 | A retry that added a sign-in rule, with no `secret_sha256`, got 409 `already_applied` and the advice to revoke it, though a rule has no secret. The Go client sends a hash, and was spared. | Fixed in 641a6091. Run 19 checked 319 such retries. |
| 2 | `palisade events` exits with 1 once no controller has served it for 5 s. The manual said only that it resumes by itself. Nothing was missed after `--after`. | The later runs allowed just that exit. It has since been fixed, for `audit --follow` too: a stream that has begun waits through any outage. Tests cover that, and no recorded run does. |
| 3 | With a new leader about every 10 s, a recovery that was due had not begun 148 s later, and `vm show` gave no reason. By design, a leader recovers nothing in its first 30 s. | The manual and `vm show` say so. The plan's faults now end 65 s after the cut. |
| 4 | A new controller showed the cluster's own certificate for the operator's name, for at least 2.4 s while there was no leader. | The manual says so. The check allows that only until the controller is first ready. |
| 5 | A token that is limited to groups got 200 for an edit outside them that altered nothing. | The manual says so. The check's edits now alter something. |

## Late changes

| run | changes over 250 ms with no fault to allow it | packets over 250 ms after a revocation's commit, and before its confirmation |
| --- | --- | --- |
| 1 | 5 of 9,564, up to 387 ms; and 8 revocations beside the flood, up to 339 ms | 4 of one connection, up to 331 ms after |
| 2 | 2 of 7,759, up to 341 ms; and 17 beside the flood, up to 399 ms | 2 |
| 5 | 16 of 2,606; and 1 slow commit of 979 | 33 of 79,108. All followed an agent's restart, and one agent took 2.1 s to get its lease. |
| 6 | 3 of 2,304, up to 262 ms; and 5 slow commits of 779, up to 503 ms | 4, just after a fault of the controllers |

Most fit the known issues `api-flood` and `starved-controllers`. A few had no flood or restart beside them, and the load is not proved to be their cause.

## The new features

The counts are of run 8, unless another is named. Anything that was added after 3c79f259 was not checked.

| promise | result | evidence |
| --- | --- | --- |
| [Events](../../docs/tenants/events.md) have no gap and no repeat, on any controller. | held | 36 followers, raw and by the command, resumed over 5,000 times. Their lines and each controller's replay were the same, 447,294 in all. Each of 12,501 accepted writes came once, at its version, and none of 7,238 refused ones. |
| Each step has its outcome, VMs' states follow, and a restore gives 410. | held in part | 38,970 outcomes, and 2,218 VMs. 9, 10: the 410. No filters, slow readers or trimmed history. |
| A VM ends at [its ttl](../../docs/tenants/events.md#vms-that-delete-themselves), and no sooner. | held in part | 178 VMs, many extended, kept or quarantined in their last 20 ms. 9, 10: after a restore a ttl only stopped its VM. No suspension. |
| [Address lists](../../docs/tenants/address-lists.md) swap atomically. | held | None of 12,564 denied packets arrived, and all 37,853 allowed ones did, in both directions. Lists had up to 2,004 entries. No files or limits. |
| [DNS rules](../../docs/tenants/dns-rules.md) open only what was looked up. | held in part | 16,049 denied and 25,266 allowed lookups and packets, across swaps of a name and a wildcard. No CNAMEs, ends of TTLs or limits. |
| [`service:api`](../../docs/tenants/api-from-vms.md) needs its rule, and a token of the VM's tenant. | held | 474 denied and 1,382 allowed calls, and 2,407 with others' tokens. |
| [Limited tokens](../../docs/reference/reference.md#limit-a-token-to-tasks) do only their tasks. | held in part | 8,436 attempts by 935 tokens, each revoked while it wrote. No write committed after its token's revocation. No snapshots, and no task `floating`. See finding 5. |
| [An ID token](../../docs/operators/sign-in.md) signs in once, and its rule's removal ends what it gave. | held in part | Three jobs raced for each of 822, and just one won. 822 bad ones were refused. No browser. See finding 1. |
| Every controller serves [the API's certificate](../../docs/operators/api-certificate.md) at once. | held in part | 1,711 handshakes with no fault. In a fault, any certificate that had been set was accepted. See finding 4. |
| [`palisade_policy`](../../docs/tenants/terraform.md#the-policy) is one change, even if interrupted. | held | 153 applies, of which 39 were cut short. None of 20,012 denied packets arrived, and all 3,944 allowed ones did. |
| [Schedules](../../docs/tenants/backups.md#take-snapshots-on-a-schedule) are on time, and prune only their own beyond `--keep`. | held | 11 to 13: over 400 readings in each. In seed 70228, none was pruned after a restore. No quotas. |
| A protected VM cannot be deleted or reset. | held | 7: 1,282 refusals. 12: 412 more, for guests. |
| [A recovery](../../docs/tenants/backups.md#recover-from-a-dead-host) has all that its snapshot had, and the old copy is not heard again. | held in part | 12, 13: three by hand and three automatic, none early. The old disks were kept. No damaged snapshots. See finding 3. |
| Backups and snapshots are encrypted. | held | 9, 10: nine backups. No key and a wrong key opened none. 13: the repository had no plain text, and an encrypted backup opened it. |
| [The upgrade](../../docs/operators/upgrade.md) loses nothing to a kill, and denied traffic stays denied. | held in part | 14: 4,119 accepted writes came once each, and none of 5,285 denied packets of the old tenants arrived. Only from 0.5.0, and with no guests. |

## The earlier promises

The ids are those of the list that was drawn from the manual of 0.4.0. *Held* means that no case in these runs broke it. The known issues name cases that do.

| promises | result | runs and evidence |
| --- | --- | --- |
| B1, G2, G4, BL1, Q2, R8, R15 | held | 5, 6: a version in force allowed each of 842,166 delivered packets. 1, 2: 1,057,774 more checks. |
| B2, G5 | held | 5, 6: none of 200,433 packets reached another tenant. |
| B3, G1, G3, B8, G18 | held | 5, 6: one order of instants explains those packets, through reboots, paused leaders, and lost or replayed datagrams. |
| B4, G6 | held | 1: 643 addresses passed between tenants, with 195,804 checks. 2, 5, 6: likewise. |
| G7, G15 | held | 5, 6: all 140,778 packets between VMs that were owed arrived, and 21,787 in outages. |
| G8, O11, K1 | held | 1, 5: 9,547 readings of healthy hosts' leases, and no drop in an agent's restart. |
| G9, G10, G11 | **broken** in time | See [Late changes](#late-changes). Every wait for a faulty host or an election kept its bound. |
| G12 | held | 1, 2, 5, 6: no 429 and no lost packet beside a flood. |
| G13, G14, O7 | held | 1, 2: 247,330 checks, through power cuts and wiped or rolled-back voters. 5, 6: 34,131 lists equalled the model. |
| G16, G17 | held in part | 5: none of 6,585 packets from dark hosts arrived. The 4 s were not timed, and no host had to follow through witnesses. |
| BL3, BL4, Q3, T1, T3, R9, R10, R11, F2, A8, H1 | held | 5, 6: the model explains every change, expiry, refusal and entry of the trail. |
| T2 | held | 8: 935 limited tokens made none, and 148 others none that outlived them. |
| T4, BL2, Q1, Q4, Q5, H2, H4, H5 | held in part | 1, 2, 5, 6. No wrong clocks, bad lines, reasons, filters or trimming. |
| R1, R2, R3, R4, R5, R6, K5 | held in part | 5, 6: nothing forged, stray or aimed at a machine arrived. No overlapping fragments or idle limits. |
| K2, K3, Z1, Z2, Z3 | held | 1, 2: filters were removed and rulesets flushed. In run 1, no change took over 5.8 s without a zone. |
| NW1 | held in part | 8: 11,060 denied and 14,069 allowed packets, as a public network was closed and opened. |
| F1, F3, F4, F5, NA1, NA2 | held in part | 1, 5: no TCP with the outside. 7: no other tenant got an address that rested, but the hour was not waited out. |
| DN1, DN2, DN3, DN4 | held | 1, 2: 61,942 checks, and 4,390 through faults of the controllers. |
| DN5 | held in part | 8: a query that no rule allowed was never answered. |
| FL1, FL2, US1, US2, US3 | held in part | 1, 2: flows, owners and usage agreed with the packets and the VMs' lives. No refusals, or months. |
| R12, R13, R16 | held | 5, 6: VMs that were reported started ran, and listed states were right. |
| R14, V2, V6, V7, D1, D2, D4, D5, D6, MV1, MV5, S1, S2, S3, O3, O16 | held in part | 3, 4, in a folder and untimed. No limits, damage, buckets or connections across a move. |
| MV2, MV3 | held | 3, 4: 983 checks of ledgers, and 15,035 of a single copy. |
| V8, S5 | held in part | 13: each QEMU's user, capabilities and seccomp. Extracted snapshots were read, but not booted. |
| A3 | **broken**, and fixed | Finding 1. 5: all 18,377 other repeats had their key's first answer. |
| A1, A2, A5, A9, A17, A21, A23, A24, A25 | held in part | 5, 6, as in the last record. |
| A4, A6, A7, A10, A11, A12, A18, A20, A22, A27, M1 | held in part | 7, 8: one or a few cases of each, repeated hundreds of times through the faults. They include paging under renames, and races for a quota. |
| TF1, TF7 | held in part | 7, 8: each of 268 applies left just its VMs and an empty plan, and a destroy left nothing. No imports, and no answer was withheld on purpose. |
| O6, O8, O12, O13 | held in part | 9, 10: 7 voters were replaced, 7 hosts drained and 7 revoked, each as the leader failed. A revoked host passed none of 1,596 probes. `status` named each dead host. |
| O4, O14, O15, O17, O18, O19, O21 | held in part | 9, 10: after a restore old tokens got 401, nothing was confirmed early, and a repeated revocation let no packet through. A salvage was made, but not restored. |
| U2, U4 | held in part | 14. |
| B5, B6, B7, G19 | not checked | They need thousands of hosts. [Scale](../../docs/reference/scale.md) is measured apart. |
| G20 | not checked | It describes 0.4.0. See [the known issues](../../docs/known-issues.md). |
| H3, R7, K4, K6, NW2, NW3, N1, N2, NA3, NA4, NA5, DN6, FL3, L1, L2, Z4 | not checked | No run tried them. |
| V1, V3, V4, V5, D3, MV4, S4, RS1, RS2 | not checked | No run tried them with a guest. |
| A13, A14, A15, A16, A19, A26, TF2, TF3, TF4, TF5, TF6, C1, C2, C3, C4, C5, C6, M2 | not checked | No run tried these parts of the API and Terraform, the console or the alerts. |
| O1, O2, O5, O9, O10, O20, U1, U3, U5, U6 | not checked | No run tried these operations. |

Traffic is a sample, so a flow that opened for a few milliseconds would most likely be missed. Only the audit cuts power; the other checkers' kills spare unsynced writes. No run had separate machines, KVM or wrong clocks.

## Where the checkers were wrong

| false alarm or miss | mend |
| --- | --- |
| Run 6: three reads showed a block's end 1.02 s later than the model had it. | Its commit was late, and a `ttl` [counts from the commit](../../docs/tenants/blocks.md#expiry). The model now checks that such a move is by the block's own `ttl`. The record was judged again, not made again. |
| Run 6: a spoiled record was not caught. It lacked one arrival in 5,000, and none of those was owed. | It now lacks one in 200. |
| Run 15: a wiped controller gave `no_history` four times, within a second of being ready. | The check was loosened to allow that for 5 s, and the record was judged again. **But the alarm was right**, since the cluster had that history. Such a controller now [answers 503](../../docs/tenants/history.md#copies-and-damage) for a past moment, a page of the trail or a deleted name. An unfiltered stream of a living tenant's events already did, and usage too. A test covers the fix, and no recorded run does. |
| Run 19: 29 new VMs were refused a host or an address during the upgrade. | [The hold](../../docs/operators/upgrade.md#restart-the-controllers) hands out no address. Those two refusals are now allowed there, and only there. |
| Run 10 expected a sign-in straight after a restore. | The manual had just changed to refuse those for five minutes, and so has the check. |
| In trials, a deletion seemed late before any stream was open, and VMs of 0.5.0 had no event of their state. | The streams open first, and such VMs start from the list, as the manual advises. |

## Earlier results

[The record of 0.5.0](record-0.5.md) found nothing lost, leaked or wrong, and left 79 promises unchecked.

Before this release, `record` ran 11 times at 640fa895, with seeds 2 to 9 and 11 to 13: 395 faults and 10.9 million packets. Its old model called 15 changes impossible, 28 packets forbidden and 79 lost. Each was the model's fault, and the mended one found none:

- It refused a list of rules with an entry that had ended and named a deleted group, and so skipped the whole change.
- It owed a grant's packets once a later revocation was confirmed, although a revocation never queues.
- It let `keep_expiry` shorten a rule, dated a `ttl` by its own clock, ended every group's rules at each expiry, and misdated an `apply`.

What was left was time, at a load of 50 to 200: 607 late changes, 569 packets over 250 ms after a commit, and agents that took up to 4 s to start. One stall of 3.5 s, in seed 12, has no known cause (`untraced-delays`).
