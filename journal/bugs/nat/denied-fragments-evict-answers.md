# Denied fragments push out those of a VM's answers

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

Open, and new since 0.3.0. Found by a model tester of the packet path.

**How it showed.** A quarantined VM sent large datagrams to a sibling on another host. None arrived, but the sibling lost nearly all its masqueraded answers whose two fragments were 5 ms apart.

**Cause.** A fragment takes its place in the receiver's ring before the verdict, and answers wait in that ring until they are whole.

**Not fixed.** Only considered on paper. A later fragment has no ports, so it cannot be judged until the first has come, and it must wait somewhere. To drop a quarantined sender's early would leave every other denied sender. A fix needs a ring for answers alone, which changes the layout of running VMs' rooms.

**Test.** `TestKnownDeniedPiecesPushOutThoseOfAnAnswer`.
