# One change of VMs' groups stalled every controller

Found by a test of unusual but valid requests, on three real controllers.

**How it showed.** One change moved 3,000 VMs between groups that 620 other groups admitted. The controllers applied nothing else for 14 s, and a neighbour's revoked traffic passed for as long.

**Cause.** The search for the hosts that a change concerns looked at every rule that admits a group, for each VM that joined or left it. That made 60 million lookups, and nobody was charged for them.

**Fix.** The search has 4,096 steps, and 16 more for each edit. Past those the change concerns all of its tenant's hosts, which is always safe.
Remembering which groups have been walked was rejected. A later edit of the same change can give such a group an egress rule, and the remembered walk would then miss its responders.

**Cost.** A change that uses up its steps waits for all of its tenant's hosts.

**Test.** `TestTheSearchForAChangesHostsIsInProportionToItsEdits`.
