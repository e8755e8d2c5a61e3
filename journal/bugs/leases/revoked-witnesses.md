# Revoked witnesses vouch for each other for ever

[Bug 5](../../bug-numbers.md). Found by a model tester of leases.

**How it showed.** The operator revoked three of five witnesses, a second apart. Their VMs went on passing revoked traffic, and their tenants' changes were never confirmed.

**Cause.** Replicas sent a revoked host nothing, so it heard of no fence, its own included. Three such witnesses were a majority for each other, and the other two could not acknowledge a fence.

**Fix.** A replica answers a revoked host's request with one sealed fact: that it is revoked as of a version. The host drops its open requests, and vouches for no one until a replica has renewed it,
which takes a new enrolment. It then acknowledges every fence up to that version, with the time since its last vouch. That is all that a replica hears from it.
The leader also counts such a witness as answering after its session is lost, or a dead host could keep the old panel from ever being retired.

**Tests.** `TestRevokedWitnessesVouchForNoOne` and `TestRevokedWitnessesAcknowledgeLaterFences`, in the simulation, whose seeds now revoke hosts and enrol them again.

**Cost.** One flag in an update and one field in an acknowledgement. An agent of 0.3.0 ignores both, so the fix needs the witnesses' agents upgraded.
A revoked witness that is switched off or cut off cannot answer, like any other: if most are, declare them off.

**Not taken.** Refusing the third revocation, as `host remove` does, would leave a distrusted host enrolled. Sending revoked witnesses the fences would tell them of every host, and needs a pull once they are 30 s behind.
