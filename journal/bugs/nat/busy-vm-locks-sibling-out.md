# A busy VM keeps its tenant's other VM from a server

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

Open, and not in 0.3.0. Found by a model tester of the packet path.

**How it shows.** After one VM's 30,000 short connections to a server, all 40 SYNs of another were refused as `flow_limit`. Each took its TCP timestamps from one clock, and the second's was behind. Linux 6.1 does so only with `tcp_timestamps=2`.

**Cause.** `mayFollow` gives a closed port only to a SYN whose timestamp is ahead of the old FIN's. With one clock for each VM, that holds for all ports or none.

**Not fixed.** Weighed, and not built: without that test a server in TIME_WAIT refuses the SYN, and to end it after 60 s helps nobody while the busy VM reuses each port sooner. It needs ports for each VM, or a gate that rewrites timestamps.

**Test.** `TestKnownABusyVMKeepsItsTenantsOtherFromAServer`.
