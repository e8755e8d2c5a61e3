# A VM received what was meant for its host

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

[Bug 19](../../bug-numbers.md). Found by a model tester of the packet path.

**How it showed.** A VM sent from port 161 to each port of a monitor. The monitor's polls of the host then reached the VM, which answered in the host's name.

**Cause.** Masquerade kept the VM's source port, whatever the host did with it.

**Fix.** [VMs get ports from a range](next-owner-inherited-nat.md) that the host's sockets are not given. The gate skips a port on which the host has a socket, and a socket that comes later gets the packets. No SYN is ever taken for a VM.
The rules remember the host's own echoes, and its peers in protocols with no ports, and those answers stay with the host.

**Tests.** `TestAVMShadowsNoSocketOfItsHosts`, for UDP and TCP, and `TestEveryAllowedPacketIsMasqueraded`.

**Cost.** A search for a socket for each masqueraded answer.

**Left.** See [protocols with no ports](vm-sent-first-got-hosts-tunnel.md), and [a socket that comes later](hosts-new-socket-takes-answers.md).
