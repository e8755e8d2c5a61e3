# The audit of release 0.5

[The manual](../../docs/contributing/audit.md#result) has the four whole runs, which all failed. A model made them and traced their failures. This page has that work, and the attempts to show the bugs of large fleets on one machine.
Unless a row says otherwise, everything ran on at most 10 cores of a VM with 32, whose load reached 84. Over eight minutes of one audit the hypervisor took 0.9% of those cores, and up to 20% in a single second.

## Waits beside the runaway

The runaway has had large requests only since c0e8c0e3. We ran its round alone, with `--seed 27993 --faults '^runaway-tenant'`, and with parts of the flood left out. Each row is one run.

| the flood | the slowest revocation, ms | the slowest other wait | checks broken |
| --- | --- | --- | --- |
| 4,000 writers of small changes | 57 | 46 | 0 |
| Those, and the large writes | 237 | 210 | 0 |
| Those, and the large reads | 237 | 271 | 3 |
| The large writes and reads, with no small changes | 331 | 341 | 11 |

So the large requests cause it, and each kind adds to it. In a whole flood with five controllers the cores were 86 to 93% busy, and with the large requests alone 86%.
In the former the controllers used about 4.2 cores, and the audit, its flood and its VMs about 2.6. A profile of the latter showed no single cause: handlers, appliers, the history and the collector each had a part.

This is `api-flood`. The audit's own clock kept time, so no stall of the machine excuses it. Each controller takes all the cores for its own, though, and we did not run one with cores to itself. The run on 10 cores had 7 late waits, against 19 to 59 on 8.
We tried no fix. [Taking a flood in more slowly](../bugs/overload/careless-client.md) has already failed, and sharing CPU between tenants is a new design.

## Late changes with no flood

In seed 41679, changes of four tenants waited up to 654 ms, all within one second. About ten took over 250 ms with no faulty host to excuse that. It was 4 s after the election that followed a power cut with a rolled-back voter, and 2 s after a host's partition had healed.
Commits were late too: version 42797 was answered 0.26 s after version 42794. So it is likelier that a controller was held up than that a host was. No program logged anything but refusals then, and the audit's clock kept time. **The cause is not known.**

## Where the audit was wrong

In seed 27993 one of the runaway's lists of groups got `conflict`, 6 s into a flood that renamed about 4,000 groups a second. The manual allows that once 10,000 renames overtake a list, and the audit took it for a failure.
It now excuses that answer only for that list, and only after 10,000 renames. `TestOnlyAListThatRenamesHaveOvertakenMayBeToldToStartAgain` has the cases just beyond.

The first excuse counted answers, and allowed one more for each of 4,000 writers. A model's second reading found that 6,000 were then enough, of which 4,000 could be older than the list.
A rename now counts only if its version is after the first page's and not after that of a read which follows the refusal, and it was sent before the refusal. One in doubt needs only the last.
A rename that was under way at the refusal and committed before that read still counts.

## `third-lost`

Its wait of 14.2 s [is traced](../bugs/leases/third-of-racks-held-most-witnesses.md). Seeds 16761 and 17117 once had late changes, but neither their size nor their logs were kept, so those are not.

| seeds | hosts; changes a second; cores | verdict | the slowest change, s |
| --- | --- | --- | --- |
| 16761 | 200; 2,000; 2 | Inconclusive, with 13% refused. We had forgotten to scale the rate. | 14.4 |
| 16761, 17117 | 200; 100; 2 | Every promise held. | 5.4, 5.4 |
| 16761, 17117 | 1,000; 500; 8 | Every promise held. | 5.3, 5.3 |
| 92402, 92403 | 4,000; 2,000; a quiet machine of 32, at 10966d36 | Every promise held. | 5.45, 5.41 |
| 92401 | the same | **Inconclusive:** 47 changes, packets or hosts were late, and a worker could not run for 1.3 s. | |

## Large fleets on one machine

Two of these bugs show with 300 hosts on two cores, where the five controllers, the hosts and the driver starve each other. That is the same symptom. It is not proof of the same cause, though the region's slow return also waited for a starved machine.

| issue | workload | on two cores | on eight |
| --- | --- | --- | --- |
| `lapse-while-loading` | `crowded-load` | In three of five runs the load failed, since a few hosts were fenced before they ran their VMs. Eight hosts also lapsed while one run of the next row loaded. | Every promise held. |
| `large-zone-return` | `crowded-return` | It showed in both runs. In the first the zone was served after 5.9 s, 108 allowed packets were dropped, and over 1,600 changes were refused after the return. | Every promise held, and the zone was served after 0.9 s. |

We read the logs of one failed load. Hosts all over the fleet had gone seconds without an answer, and witnesses were vouching, but only one host was fenced. The leader has patience only while over 5% of the hosts are late, so the last few stragglers probably got none. We did not confirm that.
More patience for them would lengthen the wait for any one slow host past Bounded wait, so we did not try it.

`mass-enrolment` lost no lease in one run of 3,200 hosts on five cores that nothing else used. [Its causes](../bugs/leases/leases-lost-as-fleet-joins.md#traced-again) are unchanged.

`untraced-drops` did not show. No run above lost a probe in transit, and the audits dropped no packet that had to arrive. We did not try seed 4242 again, nor a lossy tunnel.
`untraced-delays` showed once, as [the late changes](#late-changes-with-no-flood), which is too seldom for a test. We did not try the bench's runs under reads again.
