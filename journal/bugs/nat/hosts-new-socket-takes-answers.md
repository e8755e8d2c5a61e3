# A socket that the host binds to a VM's port takes its answers

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

What is left of [bug 19](vm-shadowed-host-port.md). Found by a model tester of masquerading. Partly fixed.

**How it showed.** A program on the host bound, by number, a port that a masqueraded UDP flow had. The flow never had an answer again, however long it went on.

**Cause.** Both have the same address and port, and the host's socket wins.

**Fix.** Once in a tick, the gate asks whether the host has a socket at a UDP flow's address and port. If so the flow moves to another port, and the old one rests.

**Test.** `TestAFlowLeavesAPortThatItsHostHasBound`.

**Cost.** At most one search for a socket in 17 ms, for each UDP flow that sends.

**Left.** What the peer sends to the old port goes to the host's socket: `TestKnownAHostsNewSocketTakesAMasqueradedFlowsAnswers`. A listener that binds a TCP connection's port resets it.
For UDP no rule can do better. The end of `TestAVMShadowsNoSocketOfItsHosts` sends the very same packets, and requires that the host gets the last, since otherwise a VM could take a service's calls by being there first.

**Rejected, on paper.**
- To refuse the `bind`, with a program on the root cgroup. A service on such a port, as MongoDB's 27017, would then fail to start whenever a tenant had drawn it.
- To let no TCP listener count. With SYN cookies only the listener shows that a handshake's last segment is the host's.
