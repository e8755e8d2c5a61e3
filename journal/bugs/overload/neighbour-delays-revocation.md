# One tenant's large changes made another's revocations late

*Its part on the link is superseded by [One way to pull](../../decisions/pulls.md).*

[Bug 75](../../bug-numbers.md). It was a known gap, and a model tester that checked a record of requests and packets showed it.

**How it showed.** Four tenants replaced 19,800 rules again and again, on a host that they shared with a fifth. That one's revocations bit up to 0.56 s late on 32 cores, and 1.6 s on three.

**Cause.** Traced on three cores, which three controllers and two hosts shared. A revocation waited in three places.

| where | for what | ms |
| --- | --- | --- |
| The log | Each controller admitted a large change, and every replica applied them in a row. | 40 to 160 each |
| The link | An update holds all that a host lacks, so it came with the next pull, after the one in hand. | 30 to 290 a pull |
| The agent | It built every edited tree under its lock. | 130 to 400 a pull |

**Fix.**

- Large changes take turns, which the leader hands out, with a gap as long again after each. That counts a quarantine of a tenant with many rules.
- While a host's update must be pulled, datagrams carry the changes of its other tenants that have a revocation pending. The host applies those past its head. It moves no floor and acknowledges nothing, so it can only deny more.
  Its memo says how far each such tenant is. An agent that is killed within such an edit takes a snapshot.
- The kernel filter builds a pulled edit's trees beside other updates. The update then holds the agent for 8 ms at the median.

| 30 s on three cores, one run each | revocations | over 250 ms | slowest, ms | neighbours' applies |
| --- | --- | --- | --- | --- |
| before | 27; 23 | 21; 18 | 1,610; 1,118 | 151; 192 |
| turns alone | 104; 99 | 4; 1 | 292; 301 | 134; 158 |
| all three | 93 | 0 | 227 | 128 |

**Tests.** `TestLargeChangesGoOneAtATimeAndAQuietTenantsFirst`, `TestNoFaultHoldsUpTheLine`, `TestOnlyLargeChangesWaitForATurn`, `TestARevocationGoesAheadOfANeighboursLargeChange`, `TestAStagedEditIsUsedOnlyAsItsTenantsNext`.

**Cost.** Large changes have at most half of the log's time, pay a round trip to the leader, and get 429 after 3 s behind their own tenant's. Controllers have a new message, once all run this release. An update has a new last field, which an agent of 0.3.0 ignores.

**What is left.** The line at first [held up large revocations](large-revocation-waited-in-line.md). A command cannot be interrupted, so a revocation may wait for one large change in the log: 76 ms at the median on those three cores. Its confirmation still waits for the host's pull.
What goes ahead is 3.5 KB of at most 48 tenants, and none from before a change that the replicas have forgotten. For a tenant on over 100 hosts it goes with the next chase, up to 400 ms later.
A quarantine of 24,000 VMs was not timed again. Its 1.4 s were [4,000 hosts sharing 32 cores](../../decisions/quarantine.md#figures), at 3 ms each.

**The leads.** A floating address's route, a save under the agent's lock and the edits kept for a load had been put right already.

In release 0.3.0, the slowest revocation beside another tenant's replacement of 6,400 rules took 73 ms, and 310 ms beside one of 25,000, against a goal of 100. Those are medians of three runs.
