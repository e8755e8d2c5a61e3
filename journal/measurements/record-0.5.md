# The last record of release 0.5.0

This page checks commit **fb0f6cbe** against the promises of the manual, under load and faults. The check was written by a language model that wrote none of the product.
Runs 3 and 4 use the project's own [audit](../../docs/contributing/audit.md), whose checker is not independent.

**No run lost confirmed data, passed a forbidden packet, dropped an owed one, or gave a wrong answer.** Two changes were late beside a flood, and one guest ran on without a network after a restore.
Of 196 promises, 56 held, 60 held in the part that was tried, 1 was broken in time, and 79 were not checked.

## Method

Every controller and agent was the unchanged program, as a process in its own network namespace. All ran on 9 cores of a VM with 32, on Linux 7.3, and guests were emulated. With other work, that VM's load was up to 61.
Each seed was new, and ran once. Run 9 repeats the script of a fixed bug. A seed fixes the order of faults, but not the load or the timing.

Runs 1, 2 and 5 use a load and a checker that import nothing of Palisade. Five tenants on seven hosts change rules, sets, blocks, members, VMs, floating addresses and tokens, retry under keys, and read from every controller.
Their VMs are namespaces that send tagged packets throughout. The checker replays the accepted changes in a model, and compares every answer, trail and packet with it. Each promised time gets 250 ms of slack, and what may pass gets none.

Three faults overlap at a time. Controllers are killed, paused, cut off, wiped, rolled back and replaced, and their disks are slow, fail or lose power. Agents are killed, paused, cut off and wiped, and hosts reboot or lose their filter's programs. Clocks step.

| run | what | seed | size | result |
| --- | --- | --- | --- | --- |
| 1 | The record, with 5 controllers and a flooding neighbour | 60521 | 245 s, 69 faults, 20,431 writes, 46,594 reads, 2,164,919 packets | 2 late changes |
| 2 | The record, with 3 controllers | 60522 | 266 s, 68 faults, 20,973 writes, 51,346 reads, 2,335,681 packets | held |
| 3 | `make audit-guests`, whole, with `--untimed` and 5 controllers | 60524 | 11 minutes, 53 faults, 4 guests, 226 operations | passed |
| 4 | `make audit`, with `--duration 7m --faults '^[^r]'` and 3 controllers | 60523 | 41 faults, 26,798 changes, 33,696 reads, 1,082,573 packets | No check was broken. It exits 1, since leaving out the runaway tenant left two checks untested. |
| 5 | The record, with all 3 controllers down twice for over 20 s | 60528 | 71 s, 4 faults, 2,913 writes, 3,642 reads, 559,998 packets | held |
| 6 | Three guests count on their disks, with snapshots in a SeaweedFS bucket | 60525 | 240 s, 22 faults, 19 moves, 16 snapshots, 6 restores, 8 imports, 9 rescues, 56 boots | held |
| 7 | Random operations on three guests, an upgrade from 0.4.0, and a restore | 60526 | 84 s, about 85 commands | No data was lost. [One guest ran on](#a-guest-that-ran-on). |
| 8 | The same from 0.3.1 | 60527 | 69 s, about 75 commands | held |
| 9 | A store is mounted again after a copy of it was accepted | none | 97 s | held |

The records of runs 1 and 2 were then spoiled in 31 ways each, as by a denied packet that arrives or a write that is lost. The checker caught all 62, each under the right promise.

## Late changes

| run | what was late | what else ran | cause |
| --- | --- | --- | --- |
| 1 | Two changes of one tenant, of 2,377 with no fault to allow a wait. The first waited 265 ms, against 250. | A neighbour replaced policies of 18,000 rules without pause. The load was 56. | It fits the known issue `api-flood`. No program logged anything but refusals, and the rig kept time. |

## A guest that ran on

In run 7 a VM moved after the backup, and was booting when the cluster was restored. It was `failed` on its old host, as documented, but its QEMU still ran on the new one.
A separate script repeated this twice, and the guest was still running when it was last seen, 40 s and over two minutes later. A guest that had finished booting was shut down within 2 s.

The host cuts such a guest's network and presses its button. By its script, the test guest waits for DHCP before it handles the button, so it never does. Nothing cuts its power, and its disk is kept.
That breaks no listed promise. But [the manual](../../docs/operators/operations.md#guests-that-the-backup-lacks) said only that such a guest "is shut down". It now says that one which ignores its button runs on.

## Where the checker was wrong

These faults of the rig and the model were mended before run 1, except for one correction to the last.

| false alarm | mend |
| --- | --- |
| A host that was cut off from all still reached a controller that joined meanwhile (G16). | The cut covers future controllers too. |
| VMs reached a voter that had been declared gone (R5). | It no longer counts as a controller. |
| A block's end moved after a late commit, or the block outlasted it by under a second (BL3, BL4). | The model follows [the manual](../../docs/tenants/blocks.md#expiry), and checks that each move is by that block's `ttl`. |
| An expiry left out a group whose rule was still being committed (H1). | An expiry ends only the groups that it names. The bounds on every rule's end still apply. |
| A drain did not start a crashed VM (R12), and a key repeated a refusal that a revoked token had earned (A8). | Both are as documented. |
| Packets were dropped under an unconfirmed grant, after a later revocation had been confirmed (G1). | G7 owes nothing until the grant itself is confirmed. Run 2 raised this for 17 packets, since the mend missed that releasing an address is a revocation. Its record was judged again, not made again. |

Trials at b1125d89 had two more late results, which do not count above. With the load at 93, two packets passed 263 ms after their revocation's commit, but before its confirmation. The checker was then using the same cores, and the cause is not proved. Two changes beside a flood waited about 260 ms.

## Promises

The ids are those of the list of promises that was drawn from the manual of 0.4.0. What 0.5.0 adds has no id, and was not checked apart. *Held* means that no case in these runs broke it, and the known issues name cases that do.

| promises | result | runs and evidence |
| --- | --- | --- |
| B1, G2, G4, BL1, Q2, R8, R15 | held | 1, 2: a version in force allowed each of 1,116,189 delivered packets. The rules, sets, blocks and quarantines changed throughout. |
| B2, G5 | held | 1, 2: no packet reached another tenant, of 299,817 that went to addresses which their own tenant lacked. |
| B3, G1, G3 | held | 1, 2: one order of instants explains those packets, and 30,702 versions followed real time. |
| B4, G6 | held | 1, 2: each address had one owner at a time, and 260 reuses each followed an enforced deletion. Names are under DN1. |
| B8 | held | 1, 2: B1 held through wiped and rebooted hosts, and paused or cut-off leaders. |
| G7 | held | 1, 2: all 291,923 packets that were owed outside an outage arrived, and none of 33 connections that had to last was reset. |
| G8, O11 | held | 1, 2: 25,322 readings of healthy hosts' leases. Agents and controllers were restarted singly, and no owed packet was lost. |
| G9 | held | 1, 2: 119,856 packets, and 2,160 revocations that committed within 250 ms. |
| G10 | **broken** in time | 1: two changes were late beside a flood (see above). The other 4,503 waits with no fault in runs 1 and 2, and all 8,971 with faulty hosts, kept their bounds. 4: so did all 11,235 waits. |
| G11, O6 | held | 1, 2: 15,232 waits across faults of the leader, and 16,680 failed requests that each had a faulty controller. Followers' faults got no allowance. |
| G12 | held | 1: no 429 in 8,385 requests, and no lost packet, beside three floods. |
| G13 | held | 1, 2: all 29,532 accepted changes survived power cuts, wiped voters and rolled-back voters. |
| G14 | held | 1, 2: 73,438 reads were fresh, 57,470 lists equalled the model, and the controllers' digests agreed. |
| G15 | held | 1, 2: all 60,523 packets that were owed in an outage arrived. |
| G16, K1 | held | 1, 2: none of 81,555 packets from hosts that had to be dark arrived. Hosts that reached only witnesses, or whose agent restarted, lost none. |
| G17 | held in part | 1, 2: only through G10 and G16. The 4 s were not timed. |
| G18 | held | 1, 2: control datagrams were lost, delayed and replayed. |
| G20 | not checked | It describes 0.4.0, and is not true of 0.5.0: [the known issues](../../docs/known-issues.md) list leaks, losses and wrong answers. |
| BL2 | held in part | 1, 2: each list changed one set. No bad lines or default blocks. |
| BL3 | held | 1, 2, 5: no packet passed 10 s after its rule's end, and no block was lifted early (770 in runs 1 and 2). 4: 379 checks with no controller. |
| BL4, Q3, T1, R9, R10, R11, F2, A8 | held | 1, 2: the model explains all 32,159 accepted changes and expiries, and all 11,245 refusals. No request got a 500. |
| Q1, Q4 | held in part | 1, 2: no packet passed, and lists marked each quarantine. ARP, DHCP and reasons were not looked at. |
| Q5 | held in part | 4: 13,349 checks of suspension, on namespace VMs. |
| T3, T4 | held | 1, 2: 565 tokens. Revoked or expired ones failed 8,905 times of 8,905, and live ones never got a 401. One controller's clock was up to 200 days off. |
| H1 | held | 1, 2: every controller's trail has each change once, with its exact effect, token and times. |
| H2, H4, H5 | held in part | 1, 2: 9,312 answers for the past and 5,237 pages of the trail were right, and no gap remained on wiped or new controllers. No filters, trimming or restores. |
| R1, R2, R3, R4, R5, R6, K5 | held in part | 1, 2: no forged source (16,572), stray segment (18,965), false ICMP error (18,579), IP option (18,723) or packet to a machine (21,245) arrived. No overlapping fragments, multicast or idle limits. |
| K2, K3 | held | 1, 2: programs and devices were removed 9 times, and the ruleset was flushed 5 times. Traffic was owed again 1.25 s after a removal. |
| F1, F4, F5, NA1, NA2 | held in part | 1, 2: 45,802 packets left from the right address, and each that came in was allowed. Only 39 calls between VMs by floating address arrived. No TCP with the outside. |
| DN1, DN2, DN3, DN4 | held | 4: 44,379 checks of names, and 3,334 through faults of the controllers. |
| FL1, FL2 | held in part | 4: 23,278 checks of flows and 762 of owners. No refusals. |
| R12, R13, R16 | held | 1, 2: 821 VMs that were reported started ran, and 99,155 listed states were right. 6: guests kept their addresses. |
| R14 | held in part | 1, 2: 18 `vm_failed` answers each had a faulty host or a crash. |
| V2 | held in part | 1, 3: crashes and panics showed as `crashed`. Causes were not read. |
| V6, D4 | held in part | 3, 6: no old disk booted, and in run 3 each VM ended with one disk. |
| V7 | held in part | 3, 6: guests ran on through agents' restarts, and booted after power cuts. |
| D1 | held in part | 3: 14 running guests saw their new size. No limits. |
| D2 | held in part | 3: a full store and a read-only one lost no flushed write. |
| D3 | held in part | 9: a store that an accepted copy had replaced booted nothing. |
| D5, D6 | held in part | 3, 6: exported and imported disks had the ledger of their instant. No read-only tokens or keyed repeats. |
| MV1 | held in part | 3: 68 live moves, with no needless restart in 64 checks. An untimed run does not judge connections. |
| MV2, MV3 | held | 3: 467 checks of ledgers and 7,132 of a single copy, with 38 moves that failed under faults or panics. 6: no flushed count was lost. |
| MV5, O12 | held in part | 3: two maintenances emptied their hosts, whose power cuts restarted no guest. No drain that does not fit. |
| S1, S2, S3 | held in part | 3: 38 snapshots, 17 deletions and 24 restores in a folder. 6: the same in a bucket. Each restore showed one instant. No damage, and sizes were not measured. |
| S5 | held in part | 6: `extract` succeeded for every snapshot that remained. Its files were not booted. |
| RS2 | held | 6: no VM's own disk booted in a rescue, and each was whole afterwards. |
| A1 | held in part | 1, 2: every controller served. `/openapi.json` was not read. |
| A2, A3, A21 | held in part | 1, 2: all 41,404 writes got a verdict, and 45,072 answers agreed with their key's first. Keys were repeated within a run, not for 3 minutes, and through the API, not the command line. |
| A5 | held in part | 1, 2: 159 checks, of the policy's etag only. |
| A9, A17 | held in part | 1, 2: 5,496 reads of others' objects gave 404, and faults caused no 429. No `window_full`. |
| A23, A24, A25 | held in part | 1, 2: applies, 8,294 exports and 10,731 verdicts of `explain` agreed with the model. Exports were not applied again, and reasons were not read. |
| US1, US2, US3 | held in part | 1, 2: each period of 10 s was the same on every controller, and its hours fitted the VMs' lives, less the named gaps. |
| O3 | held in part | 4: no change waited over 46 ms for a host that shut down. 3: a host with guests shut down. |
| O7 | held | 1, 2: controllers and agents caught up after losing their data. |
| O13 | held in part | 1, 2: revoked hosts enrolled again 4 times. Their darkness was not timed. |
| O14, O15, O16 | held in part | 3: a restore from a backup of four moving guests lost no ledger. Access after a restore was not checked. |
| O17 | held in part | 1: `declare-gone`, once. No `salvage`. |
| U1, U2 | held in part | 7, 8: guests, disks and backups of 0.4.0 and 0.3.1 were whole after an upgrade. No packets, Terraform states or older releases. |
| Z1, Z2, Z3 | held | 4: 2,575 checks of placement. Zones were cut off three times, went dark, and delayed no change by over 5.9 s. |
| B5, B6, B7, G19 | not checked | They need thousands of hosts, or a host that sheds a tenant. |
| T2, H3, R7, K4, K6, NW1, NW2, NW3, F3, N1, N2, NA3, NA4, NA5, DN5, DN6, FL3, L1, L2, Z4 | not checked | No run tried them. |
| V1, V3, V4, V5, V8, MV4, S4, RS1 | not checked | No run tried them with a guest. |
| A4, A6, A7, A10, A11, A12, A13, A14, A15, A16, A18, A19, A20, A22, A26, A27, TF1, TF2, TF3, TF4, TF5, TF6, TF7, C1, C2, C3, C4, C5, C6, M1, M2 | not checked | No run tried these parts of the API, or Terraform, the console or the metrics. |
| O1, O2, O4, O5, O8, O9, O10, O18, O19, O20, O21, U3, U4, U5, U6 | not checked | No run tried these operations. |

## What was not covered

- Scale, separate machines, KVM, arm64, older kernels and the userspace filter.
- Terraform, the console, packages, BIRD, metrics, closed networks and limits of bandwidth.
- The triggers of the known issues: faulty memory, two voters, most clocks wrong, and stores that hang or are copied.
- Traffic is a sample, so a flow that opened for a few milliseconds would most likely be missed. Run 6 sees only the counts that a guest printed, and its power cuts spare the host's page cache.
- The bounds on time are wide under overlapping faults: 36 s with two faulty hosts, twice the bound for a grant, and the length of any outage. The replacement of any controller counts as a fault of the leader.
