# The upgrade drops some SYNs of new connections

*Superseded by [One way to upgrade](../../decisions/one-way-to-upgrade.md).*

Open. Found by a model tester of the packet path.

**How it shows.** A VM that calls one server 500 times a second loses 5 to 9 SYNs of 2,000 while its agent takes over from 0.3.0. Each costs a second.

**Cause.** A flow's key stays in the set `taken` for the whole takeover, but Linux frees a closed connection's port sooner, and draws it again. `rivalRules` drop that SYN.

**Not fixed.** The set does not say whose a key was, so to let the SYN pass would let a second VM have a key that an earlier reading maps to the first. A set with owners was weighed and not built: the loss is a retransmission, once in a host's life.

**Test.** `TestKnownTheUpgradeDropsASYNThatDrawsAClosedConnectionsPort`, which fills the set itself.
