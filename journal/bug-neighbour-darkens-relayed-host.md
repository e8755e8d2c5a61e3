# One tenant's large change darkens a relayed host

Still open. Found by a model tester of the core.

**How it showed.** A host reached only witnesses. One tenant added 2,000 rules in one change, and the host was dark for all its tenants until the cut ended.

**Cause.** What goes through a witness is limited to one datagram's update. More must be pulled, which that host cannot do.

**Fix.** None yet.

**Test.** `known-issues/hosts/neighbour-darkens-relayed-host.py`, which is expected to fail.
