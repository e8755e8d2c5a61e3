# An audit from the outside

The bench's checker and the product were written from one design, so they could share a mistake. `audit/` was written without
reading either. It knows the manual, `--help`, the OpenAPI document and package `client`, and has a model of its own.
Its commands and its list of promises are superseded by [the manual](../../docs/contributing/audit.md), and [audit-0.4.md](audit-0.4.md) has the later runs.
[audit-0.2.md](audit-0.2.md) has its earlier form, and its runs up to release 0.2.3.

```sh
make build && go run ./audit     # as root; about 9 minutes, on a fresh seed
```

`--seed`, `--duration` and `--faults REGEXP` vary a run, and `--check FILE` judges a saved record again. It fails if a promise
is broken **or was never put to the test**. It needs `ip`, `nft`, `unshare`, `mkfs.ext4` and loop devices.

## The rig

The audit moves into namespaces of its own, and follows the deployment guide there: 3 controllers (5 on an even seed) and 7 kernel hosts.
It routes between them, so a cut is silent and clients reach both sides. Each controller has its own ext4, and a power cut carries on from a copy of the device, so unsynced writes are lost.

Four tenants, on three hosts each, share 32 private and 4 floating addresses. Together they make about 50 changes a second: rules, members, VMs that come, move and go,
floating addresses and quarantines. Every controller is read all the while. VMs send about 2,000 packets a second to each other and to the outside: UDP, TCP, echoes, ICMP errors,
fragments and crafted packets. A VM sends from before it is reported running until 10 s after it is deleted.
A datagram between two servers' ports may open a flow or answer one, and the model knows which only by what it saw arrive. So these go only to a VM that the audit has entered, and that no change is creating, moving or deleting.
Any other VM gets a request from the client's port in their place. Every VM sends them, and every other kind of packet goes to any VM.
A helper on each host holds the VMs' sockets. One process takes every stamp, before an order leaves and after its result comes, so no two clocks need agree.

Each round overlaps a fault of controllers with one of hosts, up to 4.5 s apart. One round in three also loses 0.1% or 1% of the hosts' control packets.

| of | faults |
| --- | --- |
| Followers | Killed, paused, partitioned, deaf, slow, or cut from the hosts in turn. |
| The leader | Slow, paused, partitioned, mute, cut from the hosts, wiped, rolled back, or deposed and joined by a rolled-back voter. |
| All controllers | A power cut, also with a minority rolled back. Down for 40 s. Cut from the hosts. |
| Hosts | The agent restarted or paused for 1.9 s, paused for 8 s, stuttering or wiped. Three paused for 40 s. Partitioned, cut, deaf, mute, rebooted on an old disk, dead. The ruleset flushed, or the filter's maps removed. |
| A tenant | 4,000 writers that heed no 429, while its VMs open flows without end. Alone, and while the leader is killed and an agent restarts. |

"Slow" is a process that is paused for 250 ms and runs for 25. A stuttering agent runs for 10 ms in every 3 s.

With `--listen` the audit builds and injures nothing. It loads a cluster on other machines, and `--check FILE --with FAULTS.json` tells it afterwards what was done to them.
[docs/contributing/faults.md](../../docs/contributing/faults.md) has that method.

## The promises

The model replays each tenant's accepted changes in the order of their versions. Every time has 250 ms of slack, and a busy machine excuses nothing.

| promise | check |
| --- | --- |
| One firewall | There are instants, one for each step, between its request and its confirmation, such that every delivered packet is allowed at some instant of its flight. A greedy search decides this exactly. TCP goes by its SYN's direction. A datagram passes if its sender may open the flow, or it answers one that its receiver opened and still may. |
| Flows | Nothing arrives of a segment with no connection, data behind an unanswered SYN, a third VM's ICMP error, or a datagram with IP options. |
| The wall | Nothing arrives from another tenant, though rules often allow `0.0.0.0/0`, nor from any VM through a floating address. |
| Clean reuse | An address has one owner at a time. Its last owner neither sends nor receives once it has a new one, which gets no reply that it did not ask for. |
| VMs are confined | No forged source arrives, no private address leaves, and a VM that may send anywhere reaches no host or controller. |
| Floating addresses; quarantine | Both are steps of the one firewall. A VM that has a floating address leaves from it. A tenant cannot lift the operator's quarantine. |
| No needless drop | Between running VMs on healthy hosts, every packet arrives that all versions of the window allow. Hosts count as healthy through every fault of controllers, their agent's 1.9 s away, and both at once. |
| Outage-proof traffic | The same, in outages of up to 40 s. |
| Running works | A VM's first datagram each way with every other arrives. A VM fails only on a faulty host. |
| Revocations never queue | No host passes what was revoked 250 ms ago, from 2 s after a quorum is back or its own fault has ended. |
| No 429 after an outage | No revocation gets one in an outage, or in the 10 s after it. The client repeats a write that is in doubt by itself, so its 429s go unseen. |
| Bounded wait | 5.5 s for a barrier, or 36 s behind three hosts. A silent host holds only one. A change of leader adds the election and one wait. A follower's fault adds nothing, and no vouch is taken as an excuse. |
| …and only for the host's tenants | Any other change is confirmed within the slack. That includes a grant behind a load on a lossy link, which [can fail](../bugs/tests/limits-loosened.md). |
| Good neighbours | Beside the runaway, no other tenant loses a packet or gets a 429, and its revocations take 250 ms from the request. |
| Nothing lost | No version is given twice, and they follow real time. Every read equals the model at the version that it names, which is no older than any that had returned. Controllers' digests agree. |
| A refusal or a 429 changes nothing; idempotent retries | One write in eight is repeated up to 10 s later. Attempts are left in a frozen follower while their retries are refused. |
| Isolation in the API; bad input | Another tenant's ids get the answer that missing ones do. Operators' routes get 403, and revoked tokens 401 on every controller. |
| `explain` and history tell the truth | `explain` agrees with the model, now and at past versions. Every controller's trail lists each change once, whatever became of its disk. |
| It recovers by itself | Healthy after each round, with no operator. A majority is a quorum within 5 s. |

`check_test.go` doctors a sound record in some eighty ways. Each must break the promise that it should and no other, or pass at the edge of a limit.

### What a pass does not show

The list was read against the brief, the design's nine promises, its definition of flows, `guarantees.md` and the reference on overload, last at 1b84dd7. Each promise has a check. These parts have none here:

| left out | covered by |
| --- | --- |
| Scale, a group of 20,000, relays over large racks, overload by many tenants, starved machines | The bench. |
| Clocks that drift, reordered datagrams, clones, a majority of witnesses down, restores and epochs | The simulation. |
| SYNs that cross, a server's own SYN, resets, overlapping fragments, other protocols, the eviction and expiry of records | The filters' conformance tests. |
| A revocation behind its own tenant's large load | The simulation and the bench. |
| A runaway whose changes have thousands of edits; a backlog of more than 800 writes | Admission's tests, and the bench. |
| A wide group, whose ingress rules go to all of its tenant's hosts. Every group here is narrow. | The rollout's property test. |
| QEMU, the userspace filter, the upgrade, changes of voters | `make test-qemu`, `test-upgrade` and `test-dist`. |

On separate machines the audit freezes no follower, so it does not try the attempts that are left in one.

No datagram between servers is aimed at a VM that is starting, moving or deleted. Requests, and replies on flows that it opened, test those.

Traffic is a sample. A rare fault that opens one flow for some milliseconds would most likely be missed.

## Runs

"Shared" is a machine of 32 cores with other work on it, at the highest load given. "Quiet" is a machine of 8 cores that ran nothing else.
"Separate" is the eleven machines of [docs/contributing/faults.md](../../docs/contributing/faults.md). The numbers in the last column are those of [findings](#findings), and the letters those of [the audit's own mistakes](#where-the-audit-was-wrong).

| commit | seed | machines | faults | changes | reads | packets | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b57764c | 90105, 90106 | shared | | | | | Waits, when a replica was cut from the hosts (1). The records of these, of any other run at that commit, and of a rehearsal on separate machines are lost. |
| 21e1b6d | 731901 | shared, 343 | 43 | 20,649 | 27,368 | 914,809 | 2 packets from the wrong address (2). 2 waits (b). 63 waits of 250 to 605 ms, most under a slow leader (3, a). |
| 21e1b6d | 11, one pair of faults | shared | 16 | 7,308 | | | 5 waits (b). 17 waits of up to 0.5 s and one late revocation, in seconds in which the audit's own clock stalled. |
| 21e1b6d | 90105 | quiet | 46 | 22,268 | 26,784 | 940,395 | 9 waits of up to 276 ms (3, a). |
| 21e1b6d | 90106 | quiet | 45 | 21,913 | 45,229 | 961,277 | 2 waits (b). 22 waits of up to 829 ms (3, a). |
| 21e1b6d | 552017 | quiet | 44 | 21,062 | 27,639 | 919,451 | Nothing. |
| 8d9ef7d | 640211 | separate | 32 | 26,782 | 33,133 | none | **Void.** The helpers had no token, so they entered no VM. Every check of the API that ran held. |
| aebaf4c | 118733 | separate | 32 | 28,518 | 33,168 | 1,171,589 | Nothing. |
| aebaf4c | 284466 | shared, 124 | 44 | 21,199 | 44,519 | 897,999 | One wait of 266 ms with no fault on. Load is the suspected cause. |
| 7c25d0d | 21, slow leaders and floods | shared, 75 | 19 | 9,446 | 11,776 | 339,779 | Nothing. |
| 68b1cc5 | 377001 | shared, 137 | 47 | 24,290 | 30,567 | 1,021,834 | 9 waits of up to 454 ms, and 3 packets on revocations up to 0.4 s old that were not yet confirmed (5). |
| 25e5f08 | 908452 | shared, 172 | 47 | 22,013 | 43,498 | 988,556 | 34 waits (c). A quorum 5.4 s after a power cut (6). |
| 3ccc8b0 | 31, paused followers | quiet | 44 | 19,546 | 25,640 | 715,584 | Nothing. |
| 3ccc8b0 | 33, leaders cut from the hosts, and power cuts | quiet | 39 | 16,600 | 18,528 | 708,204 | Nothing. |
| f6ec4a8 | 461873 | shared, 53 | 46 | 22,010 | 28,874 | 968,122 | 42 drops, all of one VM (d). |
| edfce77 | 195530 | shared, 91 | 46 | 23,009 | 48,612 | 982,979 | Nothing. |
| ac6802f | 41, agents killed | shared, 8 | 15 | 7,060 | 7,840 | 265,038 | Nothing. |
| **ac6802f** | 507319 | separate | 32 | 28,318 | 33,082 | 1,161,345 | Nothing, but see (7). |
| **ac6802f** | 823907 | shared, 106 | 47 | 21,702 | 25,627 | 982,050 | One retry with no answer (e). |
| **ac6802f** | 266148 | shared, 169 | 52 | 23,516 | 46,661 | 924,151 | 40 waits of up to 625 ms, and 4 packets on revocations up to 0.4 s old that were not yet confirmed (5). One retry (e). |
| **ac6802f** | 349021 | quiet | 51 | 23,428 | 27,931 | 983,555 | Nothing. |
| **ac6802f** | 158493 | quiet | 46 | 22,089 | 28,533 | 954,077 | Nothing. |
| **ac6802f** | 672854 | quiet | 44 | 21,487 | 42,022 | 946,337 | One datagram against One firewall (f). Its record passed with the allowance of (f), which has since been removed. |
| 1b84dd7 | 930417 | separate | 32 | 27,366 | 32,317 | 1,124,118 | **Two datagrams against One firewall** ([below](#the-two-datagrams)). |
| **5f7ebd9** | 889344 | shared, 21 | 48 | 22,958 | 48,337 | 1,022,408 | Nothing. |

The runs of ac6802f were built from that commit with later changes to the audit and the simulation alone.

The commit in bold is the last that was audited, in that one run, which had the mend for the two datagrams. From 1b84dd7 on, hosts hold only their own groups' ingress rules, and one got its first member of a group over 2,500 times in each run.
Addresses went to another tenant 695 times. None of the 1,397 revocations in or just after an outage got a 429, nor did any other write of the four tenants.
Four of its hosts had one core, the other machines two, and the audit's three. Admission has changed since, in aeb4807.

### The two datagrams

The run failed, and its record still fails: the check was not altered, and the run was not repeated. We put the fault in the audit, on this evidence.

| s | event |
| --- | --- |
| 251.5 | One controller stops hearing, for 10 s. By a mistake in the set-up, the helpers' `PALISADE_CONFIG` names only that one, so their `vm exec` waits. |
| 252.597 | vm2-333 is reported running, on a healthy host. The audit has no sockets in it. |
| 253.565 to 255.325 | vm2-322 may open port 5002 of vm2-333. |
| 254.395 | It sends there from port 5001, aiming at the address's last owner. Both VMs are on one host. Nothing can see the datagram arrive. |
| 262.411 | The audit's sockets open in vm2-333. |
| 271.602 | vm2-322 has moved. The flow's record belongs to the responder's host, and stays. |
| 271.841 to 272.530 | That direction is allowed again. |
| 272.082, 272.347 | vm2-333 sends from port 5002 to port 5001, which no rule allows. Both arrive. |

A datagram may answer a flow that its receiver opened and still may, so both were right to pass if the one at 254.395 s arrived. No needless drop says that it did, but that is inferred.
The address's last owner was never sent a datagram on those ports, so no record was inherited. A denied one was sent on them at 262.455 s, and could in principle have left a record.
To test that, we took every datagram of the run whose own direction was denied while the reverse was allowed:

| the reverse datagram, earlier | sent | arrived |
| --- | --- | --- |
| Was never sent, or reached another VM | 468 | 0 |
| Was denied | 148 | 0 |
| Left while its verdict was changing, and was not seen | 19 | 0 |
| Was allowed, and not seen | 8 | These 2. The other 6 had an end on a faulty host. |
| Was seen to arrive | 119 | 112 |

This is the blind spot of (f), 9.8 s long where that allowed for 250 ms. In this run 43 of 1,223 VMs were entered over 250 ms after they were reported running, most of them during faults of that controller.
The earlier runs on separate machines had the same set-up. Helpers that know every controller would shorten the gap, but an outage can still open one.
The audit now sends no datagram between servers to an address whose owner it may not have entered, which excuses nothing. It does not go by the last owner that it has heard of, since a create's answer can come late.
It would have sent neither the datagram at 254.395 s nor that of (f): both were aimed at a deleted VM. One gap stays. A datagram that waits in its helper while its receiver is moved, or deleted and replaced, can still arrive unseen.
That could fail a sound run, and cannot pass a faulty one.

## Findings

1. **Changes were slow while a replica was cut from the hosts.** Fixed in 10ed4fe. At 21e1b6d the same two seeds show no such wait.
2. **After `nft flush ruleset`, a VM with a floating address left from its host's address.** The table that outlives a flush masqueraded everything from the VMs, and the rule that exempted
   floating addresses was in the one that does not. It lasted until the repair, 0.8 s in seed 731901, and also reset inbound connections. Fixed in 510b897.
3. **A leader that kept pausing handed over late:** after 5.0 s, after 7.5 s, and once not within the fault's 8 s. Changes took 200 to 550 ms until then, and 5 ms afterwards. Fixed in f706e36.
4. **Witnesses vouched for a deaf host that was far behind,** so it held a barrier for 9 s. The audit did not see this. The simulation found it in the search for the cause of (b). Fixed in 5b74fca.
5. **Not explained:** on a busy machine, changes stalled for up to 0.45 s in the second after a paused follower woke, and once while the leader was cut from the hosts.
   The audit's own clock did not stall then. On quiet machines 22 rounds of the first fault and 10 of the second showed no such wait.
   Seed 266148 had the like on the frozen code, at a load of up to 169: 38 of its 40 late changes fell in three seconds, which began before that round's fault did. Load is the suspected cause, and was not shown to be.
6. **Not explained:** on a busy machine, two of five controllers took 4 s to start after a power cut, and the others 0.2 s. Both began to serve within 20 ms of each other, which suggests the disk that they shared.
   After ten power cuts on a quiet machine the quorum took at most 1.9 s.
7. In seed 507319, three of a backlog of about 640 writes got a 429 as a 10 s outage ended, and were accepted when repeated. The reference allows that for grants, and not for revocations. The record does not say which these were. It now does, and a revocation among them fails the run.

## Where the audit was wrong

These checks were altered after they failed. [reviews.md](reviews.md) has the same for others' tests.

- (a) It held changes to 250 ms from the instant at which it began to pause the leader for 250 ms. The target gives a slow leader 3 s. Changes of those 3 s must now be confirmed by their end, and later ones as before.
  The allowance has [since been removed](../bugs/tests/limits-loosened.md).
- (b) It held the removal of a rule or a member under a quarantine to one barrier, and reported waits of up to 7.4 s. We first blamed vouches, wrongly. Such a removal alters nothing that a host enforces, so it waits
  like a grant, for every change before it. Only removals that a quarantine has made void get the second barrier.
- (c) It counted an election only after both of a grant's barriers. In seed 908452 an outage delayed the first, and the next round's deaf host then held the second, each within the promise.
  Only a host that fails after the first barrier was due earns that second wait.
- (d) It entered a VM once for each boot of its host. In seed 461873 an agent was killed within 50 ms of a create, which ended in `vm_failed`. By the driver's code, the next agent destroys a half-started VM and starts
  another, so the audit's sockets stayed in a namespace with no port. We inferred that, and did not reproduce it. The audit now enters such a VM again once it is reported running, and it must then work.
- (e) It stopped while the late repeat of a trial's write was still due, and took its own cancellation for a wrong answer. It now waits for that repeat.
- (f) It knew that a flow of datagrams was open only if it had seen the first one arrive. In seed 672854 one VM sent from port 5002 to port 5001 of a new VM's address at 34.338 s, which the policy allowed. That was 44 ms after
  the create was committed, and 14 ms before the audit had sockets in the new VM. At 34.407 s the new VM sent back on just those ports, which no rule allowed, and that arrived: an answer, by the definition of flows.
  The same datagram was dropped at 34.999 s, once the first direction had been revoked. That the first datagram reached the new VM is inferred from this, since nothing there could see it.
  For a time, an allowed datagram counted as opening its flow if it left within 250 ms before its receiver's sockets opened. The audit [no longer sends such a datagram](#the-two-datagrams), so that allowance is gone, and the check of One firewall is as it first was.
- It gave 250 ms to a grant behind a tenant's load over a lossy link. A load goes by TCP, where two lost packets cost 400 ms. That case was held to Bounded wait (4b67973), and [has its 250 ms again](../bugs/tests/limits-loosened.md).
- It expected a VM's first packet through a quarantine that was not yet confirmed (aebbf3d).

## Times under faults, on separate machines

The audit of 1b84dd7 checked 27,366 changes, 32,317 reads and 1.1 million packets while machines failed.
**It flagged two datagrams, and nothing else.** [By its record](#the-two-datagrams), both answered an allowed flow whose opening it could not see. With that blind spot mended, the audit passed commit 5f7ebd9 on one machine.
It had three controllers and seven kernel hosts, set up from the .deb without systemd. Each was a virtual machine of 1 or 2 cores (AMD EPYC, Linux 7.3) on shared hardware, with its network tunnelled in user space.
Four tenants made about 50 changes a second, and their VMs sent about 2,000 packets. A power cut dropped unsynced writes. A host also lost its VMs and its filter, but no kernel rebooted, so peers got resets and not silence.

Times run from request to confirmation, in one trial. Faults last up to 12 s unless stated.

| controllers | hosts, meanwhile | slowest change |
| --- | --- | --- |
| One loses power for 6 s | One cut off | 4.7 s |
| Two lose power for 8 s | One cut off | 10.1 s |
| All lose power for 10 s | An agent restarts | 12.4 s |
| All lose power for 7 s | One loses power for 13 s | 16.9 s |
| All lose power for 12 s | All lose power | 19.8 s |
| All lose power for 40 s | 1% of control packets lost | 42.7 s |
| One is not heard | One loses power | 6.9 s |
| One hears nothing | One is not heard | 4.5 s |
| None hears the hosts for 10 s | An agent pauses for 1.8 s | 10.3 s |
| No host hears them for 10 s | An agent restarts | 10.1 s |
| The leader is killed | One reaches only other hosts | 0.6 s |
| The leader is paused | 2% of control packets lost for 25 s | 2.6 s |
| The leader's data is erased | One hears nothing | 8.1 s |
| One's disk does 20 operations a second | An agent is paused | 5.1 s |
| Two clocks are a day off, and the leader is not heard | Four clocks are a day off, and an agent is dead | 7.1 s |
| A tenant floods the API with 4,000 writers | Its VMs open flows without end | 0.2 s |

Tenants with no faulty host waited under 0.25 s from commit to confirmation, outside elections and outages. Only the flood got 429s.
