# A rule that expires kept hosts out of a barrier

Found by the simulation, in one seed of several thousand.

**How it showed.** A VM joined a group that allowed its flow, 60 ms after the end of the egress rule that had allowed it so far. The join was confirmed, and the responder's host then dropped a packet.

**A wrong guess.** We thought that a host's own end of a rule acted as a pending revocation, and kept the grant shut. A trace of each host's updates showed that the responder's host had never been sent the grant.
A host's own end takes its head as its version, so it shuts no grant that the host has, and a later grant's floor passes it.

**Cause.** A change of a VM's groups does not concern its responders' hosts if the VM may send everywhere both before and after. That shortcut is older than expiry, and took a rule to hold until a change removes it, which would wake those hosts.
But a host ends an expiring rule by itself, and then judges by the groups that it last heard of.

| the change | what the host did once the rule had ended |
| --- | --- |
| The VM gains a lasting rule beside one that expires. | It dropped allowed packets. |
| The VM swaps a lasting rule for one that expires. | It passed packets that it should have denied. No seed had shown this leak. |

The next renewal of the lease brings the change, so either lasted under a second, unless the controllers failed in that second. Then it lasted for the whole outage.

**Fix.** Only a rule with no deadline makes others redundant. To give such a rule a deadline concerns all its responders, so they catch up before it can end.
The filters needed no change. Blocks have no such fault: each concerns all of a tenant's hosts, and no host lifts one.

**Tests.** `expiry_scope_test.go` scripts both rows. `TestAChangeConcernsEveryHostWhoseVerdictItAlters` now compares verdicts after the deadline too, so it covers any other such shortcut. The mutant is `expiring-rule-spares-responders`.
