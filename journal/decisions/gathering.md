# A large tenant's VMs are gathered on its hosts

[The manual](../../docs/tenants/zones.md#large-tenants) has the rule. This follows [the job of 30,000 VMs](line.md#the-job-of-30000-vms).

## The problem

Each host of a tenant loads all its policy, and is told of each VM that it creates. The least loaded host is seldom one of those, so `region`'s job took a tenant from about 1,850 hosts to all 12,000.
Half of its creates were refused, mostly for hosts' credit, and other tenants waited over a second.

## The count

`BenchmarkJobDeliveries` creates 30,000 VMs one by one, on 12,000 hosts of 128 CPUs. Its counts repeat exactly. Its tenant has no rules, so real snapshots are larger.

| | a tenant that had 2,000 VMs | gathered | a new tenant | gathered |
| --- | --- | --- | --- | --- |
| Creates delivered to hosts, millions | 310 | 60 | 288 | 31 |
| Hosts that load the tenant | 10,000 | none | 12,000 | 1,247 |
| MB that they load | 1,890 | none | 1,944 | 172 |

Credit is counted in those deliveries, with 12 bytes of a snapshot as one. So the job's charge falls from about 470 million to 60.
The least is set by the bound on a host's share. At a quarter of such a host, 32,000 VMs need 1,000 hosts, and the job about 30 million deliveries.

## The options

Only the last was built.

| option | outcome |
| --- | --- |
| Hosts take snapshots from their neighbours | It moves the loads off the controllers, and leaves every delivery. |
| The tenant's host with the fewest of its VMs | A host that has just gained the tenant would get the next dozen VMs in a row, so one `--count 10` would share a host. |
| A host of the tenant in the rack of the least loaded host | That host stays the least loaded, so its rack would get the next hundred VMs. |
| The least loaded of all the tenant's hosts | Each VM would move its host in the index of every tenant there. |
| **The less loaded of two that would do, from a random place in a ring of the tenant's hosts** | The ring is one key for each host in the tenant's pages, and changes only with that tenant's VMs. A search looks at 64 at most. The VM's id is the random number, so replicas agree. |

**Wrong guess:** that a tenant's first hosts are a fair sample of the zones. Equal hosts are filled in the order of their ids, so the first thousand may all be in one zone, and the first version would have kept a whole job there.
A VM's zone is now drawn by lot first. Racks have no count of their own, and are bounded only through their hosts' 512th.

## What it costs

- A tenant of under 1,024 VMs is placed exactly as before. It pays for the ring, which is 2 of about 260 allocations in a VM's life.
- For a tenant of 30,000, a VM's life in `BenchmarkPlacement` has 368 allocations where it had 349, and 90 KB where it had 86.
- A job's VMs boot on fewer hosts, about 16 on each in `region` where it was under 3. With real guests the last of them will start later. That was not measured.
- Load is less even, since a host may have half the free room of the least loaded. A VM there has less room to grow.
- A search can miss. With dozens of zones, few of its 64 hosts are in the right one, so a tenant spreads further, and at worst as it did before.
- A batch's estimate for credit still assumes that its VMs spread. The true cost replaces that once it is applied.

## On one machine

**The goal is not shown.** It is no refusal, creates within 1 s at p99, and others' revocations within 500 ms. One machine of 32 cores is too small for the job beside a region's other work.

These are single runs, of seed 6001, with 12,000 hosts of which 500 are real. They have `region`'s last three phases, of 3, 6 and 3 s, its whole job, 270,000 VMs, half of its changes and turnover, and no reads.
The bench names the hosts of its first load, so both fleets began alike. Only the turnover's and the job's VMs are placed, and the large tenants' turnover is gathered too.

| | 076b06d1 | gathered |
| --- | --- | --- |
| Refused, of 72,014 changes | 26,333 | 24,273 |
| Others' revocations beside the job: p50, ms | 6,944 | 534 |
| In the job, mean ms in the first barrier and the second | 523, 395 | 268, 176 |
| Mean ms in the log's queue, and for the commit | 14, 115 | 442, 162 |
| Writes that waited for credit, in the job's 6 s | 480 | none |
| Allowed probes dropped at healthy hosts | **4,567** | none |
| The machine was idle | 6% | 11% |
| p99 of the 3 s before the job, ms | 555 | 1,424 |

The job no longer waits for hosts. It waits for the log's window, which the full machine had narrowed. Over 1% of others' revocations were refused in both runs.
The drops were not traced, and neither was the last row, where one run cannot tell the code from chance.

One more run, of the new code alone, had the whole job beside 60,000 VMs and 500 changes a second. It refused 5,057 of 36,132 changes, and the median create took 701 ms. Others' revocations took 253 / 671 ms at p50 / p99.
Writes waited 2,288 times for the tenant's part of the window, and 826 for credit. The machine was 18% idle, lost 92 core-seconds to its host, and could not keep time. So the tenant's part is the next suspect.

That load ran once more on the release, on an idle machine, with [the scheduler's inbox](backlog.md#the-lock-itself). **It refused nothing.** Creates took 93 / 350 ms at p50 / p99, and others' revocations 73 / 215, though one create broke Bounded wait.
The known issue's script therefore has half a region's other work, beside which the bug showed. [A whole region](../measurements/where-time-goes.md#the-release-on-separate-machines) still refuses about 20,000 changes for it.
