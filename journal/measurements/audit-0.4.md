# The audit of release 0.4

[The manual](../../docs/contributing/audit.md) lists the promises, and how each is checked. This page has the runs, what they found, and where the audit itself was wrong.
[The earlier page](audit.md) describes the rig. A model that wrote none of the product extended it, from the manual and the Go client.

## Choices

- **Calls to floating addresses.** Each host used to get its own calls back from a router of its own, so none could reach another host, and none was owed delivery.
  Following the hosts' routes would have needed a model of routing's delay. The router now copies each such packet to every host, so delivery is owed at once, and a stale holder is tested too.
- **Expiry.** Random edits removed most timed rules before their end, and a whole run tested only 8 packets against an expiry in an outage. A port that only a timed rule opens made that 249.
- **Real guests** report over the network, and the source address tells their host. Each store has its own ext4, so a power cut loses what was not synced. A fault of hosts is aimed at a move that is copying, if one is.
- **Disks on a tmpfs.** The machine's disk was shared with much other work, so the runs from 712b7234 on kept their loop devices in memory. A power cut still drops what ext4 had not synced.

## Runs

All ran on 8 cores of a shared machine of 32, with a second run beside them and sometimes a third. "Stalled" is the time for which the audit's own clock could not keep time.

| commit | seed | highest load; stalled | faults | changes | packets | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 68305568, the older checks, on 4 cores | 770101 | not noted; 42 s | 47 | 24,005 | 885,028 | 75 waits of up to 2.1 s (7, 8). |
| 68305568, zones and planned stops | 101 | 278; 18 s | 10 | 7,782 | 205,923 | Findings 1 and 2. 14 waits of up to 2 s (8). |
| 712b7234 | 418203 | 213; 11 s | 63 | 37,453 | 1,319,862 | Findings 1 and 2. 9 waits of up to 324 ms, all but one in or just after a flood (7). |
| 7a443faa | 530946 | 416; 118 s | 59 | 35,530 | 960,414 | Findings 1 to 3. Over 1,100 waits, 3 lookups, and 151 packets on revocations that were not yet confirmed (8). |
| 4b6a2c08 | 861255 | 147; 7 s | 50 | 30,728 | 1,032,008 | Findings 4 to 6. 23 waits of up to 545 ms, beside a flood (7). |
| **cae05c6b** | 719482 | 211; 12 s | 50 | 31,148 | 1,073,261 | Findings 3 and 4, once each. 3 revocations of up to 288 ms, beside a flood (7). |

| commit | seed | faults | live moves; cold; snapshots; restores | operations that failed in a fault | broken |
| --- | --- | --- | --- | --- | --- |
| 68305568, a short run | 103 | 12 | 29; 2; 13; 3 | 9 | Nothing, but it tested no connection. |
| 158fdc4d | 655020 | 39 | 31; 8; 21; 11 | 20 | Guests did not start on, or move to, hosts that had been shut down (a). |
| 7a443faa | 902317 | 64 | 106; 15; 40; 32 | 31 | Nothing. |
| f401ee8d, faults of moves' hosts | 37711 | 28 | 43; 8; 20; 8 | 13 | One late report (b). |
| 4b6a2c08 | 274408 | 47 | 79; 14; 21; 16 | 27 | Nothing. |
| **cae05c6b** | 386653 | 47 | 65; 20; 34; 18 | 28 | Nothing. |

Once the audit's own mistakes were mended, no run had a packet that was wrongly allowed or needlessly dropped, a lost change, a stale read or a lost write.

## Findings

1. Under a quarantine of the whole tenant, a group's name still gave its members. The manual now says so.
2. A suspended tenant that repeated an earlier write got success with no results. Fixed in f02cdb6e.
3. **Fixed in 38657873.** If an agent is killed and restarted while all controllers are without power, the first lookup of each used name takes 2 s or more. In two runs, one got no answer within the audit's 4 s.
4. **The known issue `usage-gap`.** Usage can have a gap with no outage, which the manual does not list. One of 7 s came with a restart of the controllers in turn, and one of 1 s ended 4 s before the leader's zone was cut off one way.
5. **Now a stated limit.** A VM whose leaving a group was confirmed 85 ms before an outage stayed in that group's name, on one host, for the 10 s of the outage. The manual says about a second.
6. **Now a stated limit.** A name that was first used about 20 ms before its agent was killed gave `SERVFAIL` in a later outage.
7. Beside a tenant's flood, others' changes took up to 0.6 s. That looks like the known issue `api-flood`, since the flood, the cluster and the audit shared their cores.
8. **Not explained:** changes were late by seconds while the machine was starved, and one took 8.6 s without a zone. The audit's own clock stalled at almost all of those that we looked at. Load is the suspected cause, and [the repeat](#the-repeat) on a quieter machine had none.

One more thing broke no promise. A cold move to a host that is shutting down is accepted, and leaves the guest stopped there, while a live move to it is refused.

## Where the audit was wrong

These checks, or parts of the rig, were altered after they failed.

- (a) Its machines kept one boot id through their reboots, so a host that had been shut down took itself to be shutting down still. Each boot now has its own.
- (b) It took a guest's reports to come in order. TCP delivered entry 117 after entry 120, once a dark host had its lease back. Reports now have serial numbers: one that is overtaken is left out, and one that comes twice still fails.
- (c) It expected a wait that gave `vm_failed` to do so for ever. The manual lets such a VM start when its host returns. A later wait must now agree with the trail at every controller, and a success must stay one.
- (d) It expected a host to answer a name in an outage though all of the tenant's VMs had left that host since they used it. The manual promises only the names that the host's VMs have used. That explained all 88 such lookups of seed 418203.
- (e) It expected `owner` to name a VM that sent from a floating address whose detachment was not yet enforced, which the manual excepts. Asking for the usual minute failed too, since the answer is cut short, with a gap, where an address changes hands every few seconds. Such packets are now passed over.
- (f) Its model ignored the rules that a group is created with, sent answers from floating addresses from the wrong port, and misread `icmp/8/0`. The records of seeds 530946 and 861255 were judged again without the first mistake.
- (g) It excused a connection in a move if any of its hosts had a fault, which left 3 checks for 134 moves. A dark host now excuses nothing, and the next whole run had 54.

One doctored record changed its verdict. A call that reaches a floating address's last VM now also counts as dropped for its present one.

## The repeat

A second model, which wrote neither the product nor the audit, repeated it at 179bc2d5. Each run had 8 cores, and the highest load was 47.

- Seed 15714, with guests, passed. 26 operations failed in a fault.
- Seed 2107 stalled for 1 s, and failed 7 lookups. Those were finding 6: a rebooted host first used two names about 0.2 s before its agent was killed. Nothing was late, and a revocation beside the flood took at most 75 ms, which points to load as the cause of findings 7 and 8.
- The check of names was then altered to follow the manual's 2 s, and finds nothing in that record. It does not yet follow the manual on finding 5, so it may still fail on that.
- There was time for only a short run of the final code, 3502a458. Seed 10516 restarted the controllers in turn twice, and an agent in a power cut once. Names held, and finding 4 came again, with a gap of 6 s on a quiet machine.

**The 151 packets of seed 530946** broke Revocations never queue, and its late changes broke Bounded wait, Good neighbours and a zone's 8 s. One firewall held, so none passed after its revocation was confirmed.
Seven of the eight packets that its log lists came while the audit's own machine stalled. Its record was not kept, so load is not proved to be the cause.

| altered test | review |
| --- | --- |
| (a), (c), (d), (f), and names under a tenant's quarantine | They follow the manual. |
| (b) | It also left out an overtaken report that told of a flaw or repeated an entry. Those now fail. |
| (e) | It passed over every packet near a handover. `owner` must now name a VM that had the address at any time in the period. Both records pass the stricter (b) and (e). |
| `checkVouch`, and the test of a large zone's fences | A new witness can vouch for a host whose fence it was spared. That is safe because it does not acknowledge that fence, and so counts towards no loss. But `checkVouch` takes the agent's word for that, and two mutants that counted such a witness passed the tests of fences and witnesses. `TestANewWitnessThatLacksFencesCountsTowardsNoLoss` catches both. |
| The deaf host's tests | They catch their mutant. |
| `TestADeletionNamesTheSnapshotThatHoldsItUp` | It follows the manual. It now compares each snapshot's problem by itself. |
