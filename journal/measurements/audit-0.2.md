# The audit up to release 0.2.3

This describes the audit as it was then. [audit.md](audit.md) has the present one.

The bench's checker and the product were written from one design, so they could share a mistake. `audit/` was written without
reading either. It knows the manual, `--help`, the OpenAPI document and package `client`, and has a model of its own.

```sh
make build && go run ./audit     # as root; about 9 minutes, on a fresh seed
```

**At 8fe41f9, [release 0.2.3](#release-023), it passed all seven runs.** It cannot see the faults that this release mends in the filters.
At 2df1e39 it passed two [full runs](#after-the-pumps-fix) and failed one, on waits of up to 1.45 s beside a runaway tenant, with the machine's 4 cores full.
At ac0121e it also failed one of three, on [packets of a host that its own rig had not fully switched off](#a-power-cut-that-left-connections-running). The rig has been mended.
It passed every run at 160dfe8, 421971d, 21818dd, df28157, 94554ae and 09a2131. None of its findings in the product is open, but the cause of the third was never proved.
Reading df28157 found [two faults that it cannot see](#two-faults-found-by-reading). Both are mended as they were shown, but the one in the wall leaves an assumption.

`--seed`, `--duration` and `--faults REGEXP` vary a run, and `--check FILE` judges a saved record again. It fails if a promise
is broken **or was never put to the test**. It needs `ip`, `nft`, `unshare`, `mkfs.ext4` and loop devices.

## The rig

The audit moves into namespaces of its own, and follows the deployment guide there: 3 controllers (5 on an even seed) and
7 nftables hosts, each with its own network and process namespace. It routes between them, so a cut is silent and clients reach
both sides. A cut drops everything between two addresses, summonses included. Each controller has its own ext4. A power cut carries on from a copy of the device, so unsynced writes are lost.

Four tenants, on three hosts each, share 32 addresses. Together they make about 50 changes a second, and create, move
and delete VMs. Every controller is read up to 25 times a second. The audit enters each VM by `palisade vm exec` and opens ordinary
UDP and TCP sockets. A VM sends from before it is reported running until 10 s after it is deleted. All use one source port, so
an address's new owner has the same flows as the last. One process takes every time stamp.
Ten times a second it asks each controller, on a new connection, for `/readyz` and its term. That dates quorums and elections.

Faults come one at a time, from a shuffled deck of 29:

- The leader, with a minority: killed, paused, cut from its peers, from the hosts or from all, wiped, rolled back. A deposed leader joined by a rolled-back voter.
- All controllers: cut from the hosts, also while agents restart. A power cut, also with a minority rolled back, or with hosts just fenced.
- Two in a row, 0.5 to 2.5 s apart: a minority is cut from the hosts alone, and then the leader is killed, followers freeze, the cut moves five times, or it widens to all.
- A runaway tenant, with VMs among the others': 4,000 writers in a process of their own, which heed no 429, for 9 s.
- One or two hosts: agent dead for 2 s, paused for 2 s or 9 s, stuttering, wiped. Cut from the controllers (both ways, one way, or
  across a failover) or from all. Rebooted on an old disk. Ruleset flushed.

## The promises

The model replays each tenant's accepted changes in the order of their versions.

| promise | check |
| --- | --- |
| One firewall, in open connections too | There are instants, one for each step, between its request and its confirmation, such that every delivered packet is allowed at some instant of its flight. A greedy search decides this exactly. |
| The wall | Nothing arrives from another tenant, though rules often allow `0.0.0.0/0`. |
| Clean reuse | An address has one owner at a time. Its last owner neither sends nor receives once it has a new one, and the new one gets no reply that it did not ask for. |
| VMs are confined | No datagram with a forged source arrives. A VM that may send anywhere reaches no host or controller. |
| No needless drop | Between running VMs on healthy hosts, every datagram arrives that all versions of the window allow. Hosts count as healthy through every controller fault. |
| A healthy host keeps its lease | The same, through an agent's 2 s away, two controller faults in a row, and a runaway tenant. |
| Outage-proof traffic | The same, in outages of 9 to 13 s. |
| Running means that the first connection works | One datagram each way with every other running VM, with no retry. A VM fails only on a faulty host. |
| Revocations never queue | Hosts pass nothing that was revoked over 1 s ago, from 1 s after a quorum is back or their own fault has ended. The quorum counts from the first sign of it, and at the latest from 3 s after the audit gave back a majority. |
| …nor behind a runaway | Other tenants' revocations take under 1 s from request to confirmation, queues and 429s included. |
| Bounded wait | From commit, or from 3 s after an election, to confirmation: 6.5 s, plus 0.5 s for the client to hear. Only a change that does more than revoke, behind two faulty hosts or a stuttering one, gets 13 s. |
| …and only for the host's tenants | A tenant with no faulty host waits under 1 s, whatever other fault is on, or none. An election with no controller fault excuses nothing. |
| A version means one thing | None is given twice, and they follow real time. Every refusal has a cause in some version that it could have seen. Controllers' digests agree. |
| Nothing lost; atomic changes; linearizable reads | Every read equals the model at the version that it names. That is no older than any write or read that had returned. |
| A refusal changes nothing | The reads, and a directed test with a frozen follower. |
| A 429 changes nothing | Each of the runaway's writers renames its own group from the last name that was accepted. A refused write that took effect breaks the chain. Every 429 has `Retry-After`. |
| Idempotent retries | One write in eight is repeated up to 10 s later, and must get the same version and results. A key on another request is refused. |
| Isolation in the API | Another tenant's ids get the very answer that missing ones do. Operators' routes and fields get 403. A revoked token fails on every controller at once. |
| Bad input is refused | Six bad rules. |
| It recovers by itself | Healthy after each fault, with no operator. A majority is a quorum within 5 s, also after an outage. Every change finishes. |

**Not checked:** scale, quotas, overload by many tenants or during a fault; clocks that drift; the 36.5 s bound, and a majority of
witnesses down; outages of over 13 s; backup, restore, drain, changes of voters, non-voting replicas, cloned hosts; the userspace filter
and QEMU; ICMP, fragments, ARP, DHCP, IPv6 and peers outside the pools; delay and reordering on the wire (the kernel had no netem);
`If-Match`, paging, policy files and the console. A host's "reboot" keeps the kernel's clock and boot id. "First" packets leave
once `vm exec` has got in, which can be later than the report. TCP is judged only for what it must not deliver.

A second reading of the manual found more that it does not check:

- Revocations between the first and the last of several controller faults in a row. Only the last is timed.
- That a host is not even fenced for its controller's fault. The audit sees only that it loses no packet. The logs of seed 176665, and of the eleven runs at 09a2131 and 94554ae, show no such fence.
- Three exceptions that `guarantees.md` makes to the design's promises: a tenant that takes over 6 s to load is still denied when its grants are confirmed;
  a leader whose peers answer slowly waits up to 39 s; a host fenced in a 2 s pause goes dark if the quorum is lost just then.
- A full or corrupt disk; `declare-off`, `declare-gone`, salvage, revoking or removing a host; an upgrade; certificates and tokens that expire; the cap on a tenant's window.
- That witnesses are replaced, that the hosts listed under "What still goes dark" do go dark, and that `status` names what is wrong.
- An untunnelled packet from a pool address, and a VM that aims at the tunnel's or the API's own port. It tries one other UDP port of each machine.

A third reading, at 09a2131, adds:

- Leaving a silent controller when a firewall stops only the datagrams, or when over 32 hosts are late. The manual allows 2 s for both.
- That a summons or a vouch with a wrong hash is ignored, and that hosts spread back over the controllers after a fault.
- That a dead host is out within 6.5 s to the letter: the audit allows its client 0.5 s more. No wait for one barrier has needed that.
- The wall under a host's wrong clock. All machines share one.
- A slow link or disk, a controller that falls behind but still answers, and one tenant's large load beside another's revocations.
- A group of 20,000 members. The pool has 32 addresses.
- The 429s for an outage's backlog; `Palisade-Version` and its 428; a key that is retried minutes later.
- An edited chain or a flushed set, as opposed to the whole ruleset; a VM's share of tracked flows.
- That `explain`, `probe` and a tenant's audit trail tell the truth. Only their isolation is tried.

A fourth, at ac0121e, adds a controller with a queue of hosts to serve, a fleet that joins all at once, and the pace of summonses to over 32 late hosts. Seven hosts reach none of these.

A fourth, at 94554ae, found no new promise. Two were narrowed, and the audit keeps its limits for both:

- Bounded wait now asks that the leader's peers answer within 20 ms. The rig adds no delay, so it tries neither that edge nor the 9 s and 39 s beyond it.
- A host whose controller fails is now only "called to another first". It used to move before it could be fenced.

The fixes since 09a2131 concern [slow reads](../decisions/lease.md#slow-reads) and [a long load](../decisions/lease.md#a-load-that-outlasts-its-session). The rig causes neither, so its runs show only that they broke nothing else that it checks.

A fifth, at df28157, asked what else covers these gaps. The tests were matched by name, and not run again.

| not checked here | covered by |
| --- | --- |
| Scale, a group of 20,000, an outage of a minute | The bench: `kestrel-peak`, `fanout-storm`, `control-outage`. |
| Drifting and wild clocks, reordered messages, clones, slow loads, witnesses that fail or are replaced | The simulation, with the userspace filter. No wrong clock is tried on one nftables host alone. |
| The 36.5 s bound; a majority of witnesses down; forged summonses | Scripted tests in `rollout` and `replica`. |
| Slow links, slow and full disks | [Single trials](machine-faults.md) on separate machines; `consensus`. |
| Restore, salvage, drain, changes of voters, a rolling restart | `cmd/palisade`, `make test-dist`. The upgrade from 0.1.0 was [run once](real-systems.md#the-upgrade-from-010). |
| ICMP, fragments, IPv6, the outside, edited chains, QEMU | `TestConformance`, `nftables`, `make test-qemu`. |
| Quotas, paging, `If-Match`, 428, policy files, `explain`, overload by many tenants | `api`, `api/admission`, `state`. |
| New in 0.2.1: a port's settings are set again; VMs end at shutdown; a host keeps its kind of VM | A test each, in `nftables`, `vm/netns` and `daemon`. |
| udev, systemd, a real reboot | [One exercise](real-systems.md), and no test that repeats it. |
| A host that holds its lease while another program has removed its routes or neighbours | **Nothing.** The agent watches only its tables and four settings of each device, so `status` would say healthy. |
| A flush while a port's settings are still reset | Since 21818dd, `TestTheGatewaysAddressLeadsNoVMToAnother`, for one path. The VM [still gets out](#two-faults-found-by-reading). |
| KVM, arm64, kernels before 6.1 | **Nothing**, as the manual says. |

A sixth, at 21818dd, found no new promise and one new assumption: that a host's tables and a port's reverse path check are never gone together. The rig removes only the tables.
Nor does it flush a host during an outage, where [the simulation found a wait of over 6.5 s](../decisions/simulation.md#seed-1599383454-misses-bounded-wait).

A seventh, at 421971d, found no new promise. Two were narrowed: bounded wait now starts 3 s after an outage too, and a host that reboots in an outage is not served within a second of its end.
The design makes neither exception. The rig neither flushes nor reboots a host in an outage, so its runs do not try that commit's fix; [scripts in the simulation do](../decisions/simulation.md#the-fix-and-its-two-sentences-measured).

An eighth, at 160dfe8, found no new promise. The rig reaches little of what that release changed:

- No host is short of CPU, and no firewall stops a summons.
- Five controllers and seven hosts never make a long list of missed hosts, and four of five replicas still summon each.
- Its cut moves five times, too few to meet the limit on summonses, which [broke the 1 s in a script](../decisions/simulation.md#a-limit-on-summonses-that-cost-the-second).
- One runaway tenant is not the flood by many for which the controllers now admit less.

## It can fail

`check_test.go` doctors a sound record in 35 ways, and each must break the promise that it should and no other. Eight more records, most at the edge of a limit, must pass. Against the
`no-barrier` mutant, 30 s with two host faults gave 201 breaches of "one firewall" and 75 of "clean reuse" (seed 403).

## Runs

Each had 8 cores of a shared machine. The last two ran side by side at a load of 22 to 39, the others at low priority and a load of 60 to 200.
The first two had 20 kinds of fault, and cut power by SIGKILL alone.

| seed | product | faults | changes | packets | broken in the product |
| --- | --- | --- | --- | --- | --- |
| 101 | before d5c6c5c | 22 | 15,523 | 378,983 | finding 2 |
| 102 | the same | 22 | 15,252 | 367,237 | findings 1 and 2 |
| 201 | d5c6c5c | 26 | 18,646 | 558,951 | finding 2 |
| 202 | d5c6c5c | 25 | 17,882 | 535,550 | finding 2 |
| 301 | 251dfd1 | 25 | 18,029 | 495,870 | findings 1 and 2 |
| 302 | 251dfd1 | 25 | 17,901 | 487,326 | findings 1 and 2 |
| 401 | f01b112 | 26 | 18,190 | 528,659 | finding 3 |
| 402 | f01b112 | 25 | 18,152 | 539,647 | nothing |
| 405, reboots and power cuts only | f01b112 | 9 | 5,169 | 210,447 | nothing |
| 401 | 9e95aa5 | 26 | 18,459 | 685,332 | nothing |
| 721208 | 9e95aa5 | 25 | 18,269 | 676,005 | nothing |

No run broke one firewall, the wall or clean reuse, or lost an acknowledged change. A full run reused an address across tenants over 400 times.

The runs at 9e95aa5 were made once each, with no limit changed. Each met all 23 kinds of fault and tested every promise. The longest waits
were 6.42 s for a revocation, 7.86 s for a grant (behind a stuttering agent) and 86 ms for a bystander.

With the strict checks, on 8 cores that ran nothing else. Each was run once. One more was stopped in its first fault, to take a newer product.

| seed | product | faults | changes | packets | broken |
| --- | --- | --- | --- | --- | --- |
| 9001, double faults and the runaway only | c675270 | 5 | 4,620 | 173,413 | finding 6 (87 packets); 9 waits that the audit mistimed |
| 438235 | 959f3fa | 33 | 25,276 | 1,018,246 | finding 6 (23) |
| 438236 | 959f3fa | 33 | 25,253 | 1,045,826 | 1 wait that the audit mistimed |
| 176665 | c072820 | 33 | 25,149 | 1,016,241 | finding 6 (11) |
| 176666 | c2596cf | 33 | 25,186 | 1,025,805 | finding 6 (10) |
| 176667, cuts from the hosts only | c2596cf | 8 | 7,500 | 289,717 | finding 6 (135) |
| 176669, outages only | 933fd0a | 4 | 3,243 | 160,009 | nothing |

The first three lacked the leader that is cut from the hosts alone. In the four full runs the longest waits were 6.42 s for one barrier, 8.18 s for two,
267 ms with no fault on, and 57 ms for a revocation beside a runaway. A majority became a quorum within 1.5 s. The runaway had 54,500 to 65,441 writes
accepted and 32,517 to 100,195 refused in its 9 s. No refused write took effect, and no healthy host lost a packet.

After the fix of finding 6, with the audit unchanged since e4a303d. Each was run once, on 8 cores of a virtual machine that ran nothing else.
The first three repeat seeds that had failed. The other four were drawn at random before any of them ran.

| seed | product | faults | changes | packets | broken |
| --- | --- | --- | --- | --- | --- |
| 176667, `--duration 120s --faults 'cut-then\|leader-cut'` | 09a2131 | 8 | 7,590 | 291,693 | nothing, but five promises untested |
| 176666 | 09a2131 | 33 | 25,200 | 1,030,376 | nothing |
| 438235 | 09a2131 | 33 | 25,576 | 1,004,485 | nothing |
| 159125 | 09a2131 | 33 | 25,765 | 1,038,606 | nothing |
| 549132 | 09a2131 | 32 | 25,208 | 1,034,674 | nothing |
| 688172 | 09a2131 | 32 | 25,167 | 955,669 | nothing |
| 743757 | 09a2131 | 34 | 25,508 | 1,028,134 | nothing |

Each full run met all 29 kinds of fault and tested every promise. The longest waits were 6.32 s for one barrier, 9.95 s for two, 237 ms with no fault on,
149 ms for a bystander, and 140 ms for a revocation beside a runaway. A majority became a quorum within 1.4 s.

The short run prints FAILED, since its faults leave promises untested. "Revocations never queue" is among them: it counts only packets that meet a revocation still
unconfirmed after 1 s, with a quorum up, and there was none. Before the fix, 135 such packets were delivered. Seed 438235 is not an exact repeat, because the deck has gained a fault since.

After three more fixes to the product, with the same audit on the same kind of machine. The seeds were drawn at random beforehand, and each was run once.

| seed | product | faults | changes | packets | broken |
| --- | --- | --- | --- | --- | --- |
| 259280 | 94554ae | 33 | 25,443 | 1,045,394 | nothing |
| 353104 | 94554ae | 33 | 24,840 | 1,028,569 | nothing |
| 657467 | 94554ae | 33 | 25,555 | 1,028,246 | nothing |
| 904339 | 94554ae | 32 | 24,986 | 1,003,545 | nothing |

Each met all 29 kinds of fault and tested every promise. The longest waits were 6.31 s for one barrier, 7.90 s for two, 224 ms with no fault on,
104 ms for a bystander, and 60 ms for a revocation beside a runaway. A majority became a quorum within 1.41 s.

Before the fix of the gateway's route, with the same audit and method:

| seed | product | faults | changes | packets | broken |
| --- | --- | --- | --- | --- | --- |
| 197925683 | df28157 | 33 | 25,049 | 933,790 | nothing |
| 260536630 | df28157 | 33 | 25,467 | 975,987 | nothing |
| 805420641 | df28157 | 34 | 25,972 | 979,322 | nothing |
| 853205351 | df28157 | 33 | 25,740 | 931,210 | nothing |

Each met all 29 kinds of fault. The least that a run checked was 528,338 packets for one firewall, 43,172 for the wall, 12,662 in outages, 3,440 for "revocations never queue",
and 3,221 waits behind a faulty host. Each reused an address across tenants over 650 times. The thinnest checks are 146 revocations beside the runaway, 48 requests for isolation and 6 bad rules.

The longest waits were 6.31 s for one barrier, 8.11 s for two, 567 ms with no fault on, 221 ms for a bystander, and 184 ms for a revocation beside a runaway.
A majority became a quorum within 1.67 s. The three short waits are two to three times those at 94554ae, though within their 1 s. These were other machines, and the audit itself sent 7% fewer packets;
the two commits were not compared on one machine, so the cause is not known.

After that fix, again with the same audit and method:

| seed | product | faults | changes | packets | broken |
| --- | --- | --- | --- | --- | --- |
| 273081707 | 21818dd | 34 | 24,949 | 935,910 | nothing |
| 705427340 | 21818dd | 33 | 24,998 | 946,091 | nothing |
| 723677672 | 21818dd | 33 | 24,784 | 931,905 | nothing |
| 730342258 | 21818dd | 33 | 25,289 | 918,397 | nothing |

Each met all 29 kinds of fault and tested every promise. The least that a run checked was 531,564 packets for one firewall, 44,346 for the wall, 11,854 in outages, 3,755 for "revocations never queue",
3,803 waits behind a faulty host, 119 revocations beside the runaway, 48 requests for isolation and 6 bad rules. Each reused an address across tenants over 640 times.

The longest waits were 6.37 s for one barrier, 9.46 s for two, 430 ms with no fault on, 453 ms for a bystander, and 407 ms for a revocation beside a runaway. A majority became a quorum within 1.92 s.
The bystander's and the revocation's have doubled again, and are still within their 1 s. Both come from seed 730342258; in 273081707, the only one with three controllers and not five, they were 152 ms and 103 ms.
The machines were new ones again, and the cause is still not known.

After the fix that keeps the keys of a summons, with the same audit and method:

| seed | product | faults | changes | packets | broken |
| --- | --- | --- | --- | --- | --- |
| 127083 | 421971d | 33 | 24,776 | 970,520 | nothing |
| 333896 | 421971d | 34 | 25,016 | 943,765 | nothing |
| 403213 | 421971d | 33 | 25,289 | 971,513 | nothing |
| 606288 | 421971d | 33 | 24,836 | 944,448 | nothing |

Each met all 29 kinds of fault and tested every promise. The least that a run checked was 546,425 packets for one firewall, 44,571 for the wall, 12,685 in outages, 4,604 for "revocations never queue",
4,673 waits behind a faulty host, 139 revocations beside the runaway, 48 requests for isolation and 6 bad rules. Each reused an address across tenants over 630 times.

The longest waits were 6.32 s for one barrier, 10.02 s for two, 536 ms with no fault on, 216 ms for a bystander, and 221 ms for a revocation beside a runaway. A majority became a quorum within 1.51 s.

### After the guard of the ports' settings

| commit | seeds | faults | changes | packets | longest wait, one barrier / two | broken |
| --- | --- | --- | --- | --- | --- | --- |
| c601dc3 | 461080, 108741, 199780, 901311 | 131 | 100,128 | 3,798,619 | 6.31 / 10.02 s | nothing |
| 981d130 | 620210, 765871, 644621 | 100 | 75,731 | 2,880,558 | 6.32 / 10.05 s | nothing |

Each run met all 29 kinds of fault and exercised all 21 checks. The fleet of [docs/contributing/faults.md](../../docs/contributing/faults.md) passed again at c601dc3, from that commit's .deb; one trial of its revocation was void, since the next trial's rule was added too soon.
The audit cannot see [the guard's own faults](real-systems.md#a-setting-that-the-wall-rests-on), which a model found in separate trials.

### For release 0.2.2

The audit was unchanged. Each seed was drawn at random, and run once on 8 cores that ran nothing else.

| seed | product | faults | changes | packets | longest wait, one barrier / two | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 297927 | 160dfe8 | 33 | 25,376 | 939,242 | 6.31 / 8.06 s | nothing |
| 304902 | 160dfe8 | 34 | 25,466 | 889,912 | 6.35 / 6.28 s | nothing |
| 993170 | 160dfe8 | 33 | 25,063 | 887,572 | 6.36 / 6.31 s | nothing |

Each met all 29 kinds of fault and exercised all 21 checks. The longest waits were 654 ms with no fault on, 365 ms for a bystander, and 402 ms for a revocation beside a runaway.
The first is the highest since the strict checks began. All three come from the runs with five controllers, which filled their cores. A majority became a quorum within 1.65 s.

The bench's [quicker power cut](real-systems.md#a-power-cut-that-took-six-seconds) (6611781) was reviewed too, since it followed a failure. The old bench was wrong: in the leader's log both late changes
end as the wiped host loses its lease, and both were sent after that wipe's step began. The new one is as strict. The checker and the workloads are unchanged, and the reboot and the wipe
now overlap as the workload asks. The record still dates a fault from the end of its step, which can raise a false alarm but excuses nothing.

Three more were drawn and run in the same way at ac0121e.

| seed | faults | changes | packets | longest wait, one barrier / two | broken |
| --- | --- | --- | --- | --- | --- |
| 454837 | 33 | 25,383 | 935,955 | 6.31 / 10.03 s | nothing |
| 440953 | 33 | 25,570 | 971,440 | 6.31 / 8.20 s | nothing |
| 844874 | 33 | 24,450 | 921,823 | 6.32 / 9.62 s | **revocations never queue, 96 packets** |

The longest waits were 431 ms with no fault on, 262 ms for a bystander, and 229 ms for a revocation beside a runaway. A majority became a quorum within 2.18 s.

### A power cut that left connections running

In seed 844874 a host lost power at 55.47 s, and was started again by 56.68 s. Until 59.56 s, TCP messages still passed between the VMs of its **old** boot, some on rules that had been revoked meanwhile.

The rig kills a host's processes and deletes its uplink, but the audit's own process holds the old network namespaces. `detach` closes a guest's listeners and UDP sockets, and not the TCP connections that `converse` keeps for 5 s.
So the old tables, with no agent, passed traffic inside that host on what was left of their lease. The check took it for the rebooted host's. A real power cut leaves no such kernel.

To test that, we took out of the record the 344 TCP deliveries inside a rebooted host whose sender the audit had already marked down at the power cut. The unchanged checker then found nothing broken.
With them in, one firewall held too. The run counts as failed.

The rig now closes a guest's TCP connections when its host loses power. `detach` does not, since it also ends a deleted VM's guest, whose connections must still be seen to deliver nothing.
No check or limit changed. The mend has no test of its own, and a seed repeats the faults but not the traffic, so the runs below support it without proving it.

### After the pump's fix

The product was 2df1e39, and the rig the mended one. Two seeds were drawn at random. Each was run once, on **4 cores** that ran nothing else, where the runs above had 8.

| seed | controllers | changes | packets | longest wait, one barrier / two | bystander / revocation beside a runaway | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 939845 | 3 | 25,271 | 928,274 | 6.35 / 7.71 s | 285 / 345 ms | nothing |
| 637237 | 3 | 25,125 | 887,095 | 6.33 / 10.01 s | 523 / 560 ms | nothing |
| 844874 | 5 | 24,337 | 779,004 | 6.44 / 8.31 s | 1,449 / 1,327 ms | **bystanders do not wait, 19 changes; a runaway delays no other, 9** |

Each had 33 faults and exercised all 21 checks. With no fault on the longest wait was 690 ms. No packet passed or was dropped wrongly, the reboot of seed 844874 included.

That seed **counts as failed**. The late changes that it lists all fall in the runaway's burst, in which hosts changed controllers 29 times and none was fenced.
To tell the commit from the machine, we ran `--seed 844874 --faults runaway --duration 30s` six times for each of two builds, interleaved on the same three machines.

| product | runs with a wait of over 1 s | late bystanders / revocations | each run's longest wait of either kind, ms |
| --- | --- | --- | --- |
| ac0121e | 3 of 6 | 21 / 5 | 739, 884, 900, 1,100, 1,152, 1,185 |
| 2df1e39 | 3 of 6 | 32 / 15 | 711, 821, 920, 1,112, 1,353, 1,429 |

In the first burst on each machine the cores were under 3% idle. So the miss is older than the fix, and fits the known gap of controllers that are short of CPU.
The newer build's tail is longer, and six runs cannot say whether that is chance. Five controllers on 8 cores were not tried at 2df1e39.

The fix was also read for lost wake-ups, races and starvation, and none was found. A connection leaves the queue under the lock before its link is asked, so a later wake queues it again.
One that comes up early is queued again by its link, and one with an update in flight by the acknowledgement. Due connections are served in the queue's order, and return at its end.
The audit's seven hosts never fill a round of 128, so **it cannot see the fault that was fixed**. The commit's test has two connections, and does not fill one either.

## Release 0.2.3

The audit was unchanged, and the product was 8fe41f9. Each seed was run once. The last four were drawn at random for a review that read the audit and the promises, but not the product's code.
The last two of those had `--duration 400s` for want of time, so they met 27 and 28 of the 29 kinds of fault.

| seed | cores | controllers | faults | changes | packets | longest wait, one barrier / two | bystander / revocation beside a runaway | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 844874 | 4, pinned | 5 | 33 | 24,505 | 884,137 | 6.35 / 7.98 s | 250 / 212 ms | nothing |
| 303315 | 8 | 3 | 33 | 25,127 | 944,409 | 6.31 / 6.28 s | 125 / 76 ms | nothing |
| 609612 | 8 | 5 | 33 | 25,553 | 980,910 | 6.32 / 8.18 s | 97 / 76 ms | nothing |
| 923471 | 8 | 3 | 33 | 25,724 | 1,029,013 | 6.30 / 6.26 s | 50 / 34 ms | nothing |
| 909370 | 8 | 5 | 33 | 25,250 | 968,137 | 6.30 / 7.96 s | 112 / 65 ms | nothing |
| 603990 | 8 | 5 | 27 | 20,766 | 819,709 | 6.30 / 7.59 s | 136 / 102 ms | nothing |
| 934003 | 8 | 3 | 28 | 21,552 | 835,983 | 6.31 / 7.97 s | 81 / 45 ms | nothing |

Each exercised all 21 checks. With no fault on the longest wait was 577 ms, and a majority became a quorum within 1.97 s. Addresses went to another tenant 4,515 times.

Seed 844874 had [failed on 0.2.2](#after-the-pumps-fix) with 4 cores. This was another machine, and 0.2.2 was not run beside it, so the pass does not prove the fix.
[Short runs side by side](../decisions/admission.md#a-hog-on-a-small-machine) show shorter waits, and still miss the limit on two cores.

Two full runs came before the release. Seed 204877 passed at 850ee36, with 34 faults, 25,775 changes and 962,212 packets, though that commit had [four ways past the kernel filter](../decisions/simulation.md#a-review-of-the-mend).
Seed 844874 [**failed** on a draft](../decisions/admission.md#a-hog-on-a-small-machine) of the throttle, with 38 late waits, under a load of about 140 from other work. That load is the suspected cause, and was not shown to be.

### What a pass does not show

0.2.2 let a third VM's ICMP error through, and let a TCP connection live by the wrong end's rules. No run of the audit noticed either, and none could.
The table of gaps above gave ICMP to `TestConformance`, which then had no such case. A test that is matched by name proves little.

| promise | left untested |
| --- | --- |
| One firewall | Anything but 8-byte UDP and TCP payloads between VMs, to ports 5000 to 5002. No ICMP is recorded, errors included, nor any other IP protocol or fragment. A SYN, ACK or RST that arrives wrongly is not seen, and no VM crafts one. No outside peer or stopped VM sends. |
| …and a flow's direction | No rule opens a client's port, so no flow is ever allowed the other way round. A responder that has moved or rebooted never speaks first. So no direction is ever disputed, and this release's mends of both filters are out of reach. |
| The wall; clean reuse | The same kinds of packet. The only forgery is a UDP source address: no ARP, MAC address, VXLAN or IPv6. No clock is wrong. Hosts and controllers get one datagram each, after the last fault. |
| No needless drop | All of TCP: a run in which no connection opened would pass. A UDP reply is owed only if it is the immediate echo. |
| Revocations never queue | Several floods at once, a flood during a fault, a large tenant's load, a slow controller. |
| Bounded wait | The 36.5 s bound, a majority of witnesses down, slow links and disks. |
| Nothing lost | Restore and epochs, changes of voters, non-voting replicas, full or corrupt disks. |
| Outage-proof traffic | Outages of over about 15 s, and a host that reboots or is flushed in one. |
| All | The userspace filter, QEMU, mixed versions, and messages that are delayed or reordered. Scale: seven hosts never use up the 64 turns to join, and make 50 changes a second where the target is 2,000. |

Traffic is also a sample, of under 2,000 packets a second over all flows. A rare fault that opens one flow for some milliseconds would most likely be missed.

## Findings

1. **A refused write took effect.** Its first attempt sat in a paused controller. The retry, under the same key, got a 404 from another.
   Six seconds later the first woke, found the cause gone, and applied a grant that the tenant had been told was refused. The reads showed
   a rule that the model lacked. A client that marks such a 404 as in doubt did not mend it, since repeating the call got a clean 404: in the directed
   test 95 of 300 refused writes still landed. Fixed in f01b112, which gives a key one answer; 0 of 300 in each run since.
2. **A retry got another answer.** A repeated move, stop or start named no VM once that was deleted, or named the new VM that had taken its name. Fixed there too.
3. **Not seen again: two rebooted hosts fell about 3 s behind**, shortly after their first lease, and were fenced again (seed 401). 41 packets passed on revocations
   that were over 1 s old but unconfirmed, 20 bystanders waited up to 2.9 s, and one revocation took 7.17 s. The cores were so short just then that the audit sent
   about a third of its packets, which may be the whole cause. Five more reboots did not repeat it. The limits stand, so run the audit on a machine with room.
   With room, at 9e95aa5, seed 401 passed, and so did a second double reboot in seed 721208. Both the load and the product had changed, so that does not prove the cause.
4. After a power cut a host twice took over 4 s from the new quorum to reconnect (4.4 s, 4.7 s). Revocations do not reach it meanwhile, and are not confirmed.
   The seven power cuts at 9e95aa5 showed no packet that passed for this reason.
   Since the hosts were made to reconnect sooner, the strict check has found no late packet after any outage. It found none in four outages of 933fd0a either, so that does not prove the fix.
5. A controller that started logged every old fence again as if it were new, and named hosts by numbers that the API does not show.
   Fixed: only the leader logs fences, with the API's ids. At 9e95aa5 the controllers logged 33 such lines, and none twice.
6. **A host could take up to 2 s to leave a controller that had gone silent**, while the others had a quorum and could reach it. Meanwhile it passed packets on
   revocations that were over 1 s old. They were not confirmed, so one firewall held, and the host kept its lease.
   - Seed 176666, the leader cut from the hosts alone: packets passed from 1.04 s to at least 1.46 s into the cut. In 176665 the hosts' logs show them leaving after about 1.4 s.
   - Seed 438235, that cut and then a frozen follower: all seven hosts spent 2 s on the leader, all moved to the follower, and spent 2 s more there.
   - Seed 176665, the moving cut: hosts left with "it did not answer in time", and no summons. In 176667 that fault let most of 135 such packets through, within about 0.6 s.

   Fixed: controllers also [summon hosts directly](../decisions/summons.md#a-replica-with-no-hosts), and the manual now promises that 1 s. No such packet passed in the seven runs
   at 09a2131, against some in three of the four full runs before. The hosts' logs show them moving when summoned, in every run.

## Two faults found by reading

Both were found in the changes from ebad1df to df28157, and then shown on that commit with `palisade up --filter nftables --hosts 1`.

1. **A reset of `rp_filter` together with a flush opens the wall.** The manual admitted that the two let a VM "out". But routing rule 80, which is there for ARP, leads any packet
   from the gateway's address to the ports. With the agent paused, `rp_filter` at 0 and the ruleset flushed, a datagram that one tenant's VM sent from 169.254.1.1 reached another tenant's VM on that host, in both of two tries.
   One from its own address did not, and neither fault alone let either through. A running agent closes the gap within a second; one that is down never does.
   With the rule narrowed by hand to `iif palisade0`, nothing arrived, and a VM still found its gateway by ARP.
2. **A host with VMs of both kinds starts with neither.** That is the state which 0.2.0 left after a change of `--vms`. With a VM's folder under both `namespaces` and `qemu/guests`,
   `--vms netns` says to use `qemu`, and `--vms qemu` says to use `netns`.

Both were then mended. The rule is narrowed, and an agent deletes the old one. That closes the path that was shown, but not the case: a VM with neither check is on the hosts' network, and by our reading
could send them VXLAN of its own making. The guarantees now name that assumption. An agent starts with any kind of which its host has VMs.

Both were tried again at 21818dd in the same way, now with a listener on the host too. The VM sent from its own address and from the gateway's.

| with the agent paused | reached the other tenant's VM | reached the host |
| --- | --- | --- |
| A flush alone, or a reset alone | no | no |
| Both, in two tries | no | **yes** |
| Both, with the old rule 80 put back by hand | yes, from the gateway's address | yes |
| Both, after an agent had restarted over that old rule | no | **yes** |

That is what the manual says. Forged VXLAN was not tried. A running agent restored the setting, and the tables, within 0.9 s in five tries each; it logs the reset. A VM still found its gateway by ARP.

With folders of both kinds, `--vms netns` started and held its lease. `--vms qemu` passed the check of kinds, and stopped only because that machine had no QEMU. With one kind, the other was still refused.

## Where the audit was wrong

Five checks of its first form were altered after they failed. [The review](#a-review-of-the-altered-checks) disputes the second and the last.

- It wanted delivery to a VM that was still starting. All 5 such drops came before the VM was reported running.
- It counted a host's 5 s to heal from when the controllers were started. The manual counts from the quorum. That had flagged 22 packets; see finding 4.
- It took `vm_failed` for a fault even when the VM's host had lost its lease. That is the documented answer.
- It held a change that removed an absent member to one barrier. That change took 8.6 s, as grants around it did; it revokes nothing.
- It held every change to the bystanders' 1 s, even with no fault on. 15 took up to 1.55 s, in two bursts, on a machine with a load of about 100.
  The cause was not found. Such changes are now held only to the barrier's bound.

Its stricter form mistimed waits twice. Both times the measurement was mended, and the limit kept:

- In seed 9001 nine changes seemed to wait 2.50 s. Their waits had gone to a frozen controller, which the client gives 2.5 s. A change that is slow is now waited for at every controller too.
- That missed waits that begin inside a write. In 438236 one took 5.3 s, which fits two frozen controllers in turn; later versions of its tenant had been confirmed 4 s before. It now covers those.

An earlier stamp of confirmation tightens the check of one firewall. The price is that the audit does not time a client's own failover.
Its first run on another machine also never started: namespaces there inherit `arp_ignore=1`, under which the rig's peer addresses answered no ARP. It now uses routes.

## A review of the altered checks

A check that is altered after it fails may only have been taught to pass. These were read again against the promises, without the product's code.
**None of the alterations touches one firewall, the wall, clean reuse or nothing lost. Four checks of time and availability are looser than their promise.**
Each of the four was then tried in a stricter form. **Since b03e812 the audit has the strict forms of 1, 2 and its half of 3.** The rest of this section is the review as it was written.

| alteration | was the old check wrong? | is the new one as strict as the promise? |
| --- | --- | --- |
| Audit: no delivery is owed to a starting VM | Yes. The promise begins at "running". | Yes. |
| Audit: `vm_failed` on a host that lost its lease | Yes. | Yes. It needs a fault on that very host. |
| Audit: healing counts from the quorum | Only for a host with a fault of its own. | **No**; see 1. |
| Audit: no 1 s limit while no fault is on | Not shown. The figure was the audit's own, but the cause was never found. | **No**; see 2. |
| Audit and checker: two barriers for an edit that alters nothing | Yes. To confirm a repeated grant before the first has opened would be a lie. | **No**; see 3. |
| Simulation: a host is excused when controller faults overlap its fence | For outage-proof traffic, which covers only unfenced hosts. | **No**; see 4. |
| Checker: no delivery is owed after a reply that a wild clock left unjudged | Yes. The reply may have opened the flow the other way round. | Nearly. It also counts a reply that was dropped at its source, and never expires. It costs only that connection's claims of delivery. |
| `state`: a refusal may use up its idempotency key | Yes. It demanded the very forgetting that caused finding 1. | Yes. Whole snapshots are still compared. Both sides now record the refusal with the product's code, so a side effect of that would cancel out; the audit's reads cover it from outside. |

1. "Revocations never queue" covers every reachable host, and asks for no stable leader. The audit now excuses every host for 5 s after the quorum
   is back, so it would pass finding 4, which is a miss of that promise. It also dates the quorum by the product's first write, and bounds that only at 45 s.
   Judged from 1 s after the quorum, an earlier saved record has 21 such packets, and the runs at 9e95aa5 have none. There the quorum took at most 1.6 s.
2. With no fault on, nothing may hold a barrier, yet the audit allows 7 s or 13.5 s. A needless wait for a lease would pass. At 9e95aa5 the old limit
   holds: the slowest of 4,279 such changes took 286 ms.
3. The second barrier is given whether or not a grant is pending, and also when a single host is dead. Such a host can hold only one: it is out once its
   lease is lost. Grants always had this excess. Held to one barrier behind a single dead, paused or cut-off host, none of 20,000 simulated seeds from 3000000
   broke bounded wait. In the audit at 9e95aa5 no change under a stable leader took over 6.5 s, except behind the stuttering agent, which can hold both.
4. The excuse applies to any second fault of the controllers, not only one that costs the quorum, and even if the host has already joined again. Without it
   **18 of the same 20,000 seeds fail, each because a healthy host goes dark**; with it all 18 pass. The product chose to fence those hosts. In 3006373 the
   controllers never lost touch with each other: the links to the hosts were cut five times in 6 s, and the first cut got the host fenced. That is safe, and is the price of
   the 6.5 s bound, but it is an exception to "a healthy host keeps its lease".

## Where the manual was thin

- "At once" and "no other tenant waits" had no figures. The manual now gives 1 s after an outage and for a silent controller; the other 1 s limits are the audit's own. Only `lab.md` says when a host is healthy again.
- Removing an absent member succeeds, and removing an absent rule is a 404. Neither was stated, nor how long a change that alters nothing waits. The tenant guide now has all three.
- A VM that was reported `failed` because its host lost its lease starts by itself when the host is back. The reference now says so.
