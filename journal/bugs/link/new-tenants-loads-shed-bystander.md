# New tenants' snapshots got a bystander shed

Found by a model tester as `neighbours-new-vm-sheds-tenant`. On 0.4.0 the host was fenced before it came to that.

**How it showed.** A host's link took 300 kbit/s. One tenant replaced 1,000 blocks every few seconds, in 0.7 s each time. Three others, with 10,000 blocks each, then made a VM there. The host shed the first tenant for 7 to 9 s, in three runs of three.

**Cause.** Only a shed tenant's pulls left a slow link to the others' changes. A new tenant's snapshot did not, so the bystander lagged, and was the heaviest of those that did.

**Fix.** Every pull of snapshots yields. A new tenant's first VM on such a host starts that much later. The same script then shed nobody in one run of 150 s.

**Still open** (`snapshots-shed-bystander`). A link counts as slow only under about 570 kbit/s. A model tester gave a host 1 Mbit/s, lists of 4,000 blocks and four new tenants, and the bystander was shed for 1 to 4 s in four runs of four.

**The attempt.** A second gauge called a link narrow under four times that rate, about 2.3 Mbit/s, and snapshots yielded on such a link while a tenant was behind. That took 10 lines. The tester's script then shed nobody in one run of 100 s, in which the bystander's 32 changes took 0.5 to 2.2 s each.
Of 3,000 seeds of the simulation, one failed: seed 2828 waits 260 ms, and does so without the change too.

It was not kept. It moves the edge, and a faster link with larger lists should show the same. Nothing bounds how long a snapshot yields, and a host that is short of CPU could pass for narrow more easily. So it needs a bound and a run of the bench.

**Tests.** `TestANewTenantsSnapshotLeavesASlowLinkToOthersChanges`, and `TestKnownANewTenantsSnapshotSharesALinkOfOneMegabitWithOthersChanges`.
