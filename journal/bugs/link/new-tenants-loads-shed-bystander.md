# New tenants' snapshots got a bystander shed

Found by a model tester as `neighbours-new-vm-sheds-tenant`. On 0.4.0 the host was fenced before it came to that.

**How it showed.** A host's link took 300 kbit/s. One tenant replaced 1,000 blocks every few seconds, in 0.7 s each time. Three others, with 10,000 blocks each, then made a VM there. The host shed the first tenant for 7 to 9 s, in three runs of three.

**Cause.** Only a shed tenant's pulls left a slow link to the others' changes. A new tenant's snapshot did not, so the bystander lagged, and was the heaviest of those that did.

**Fix.** Every pull of snapshots yields. A new tenant's first VM on such a host starts that much later. The same script then shed nobody in one run of 150 s.

**Still open** (`snapshots-shed-bystander`). A link counts as slow only under about 570 kbit/s. A model tester gave a host 1 Mbit/s, lists of 4,000 blocks and four new tenants, and the bystander was shed for 1 to 4 s in four runs of four. No fix has been tried. Snapshots could yield on any link while a tenant is behind, but on a busy fleet some tenant often is, so that needs a bound and a run of the bench.

**Tests.** `TestANewTenantsSnapshotLeavesASlowLinkToOthersChanges`, and `TestKnownANewTenantsSnapshotSharesALinkOfOneMegabitWithOthersChanges`.
