# A dead rack freezes the witnesses and relays

[Bug 43](../../bug-numbers.md). Found by a model tester of leases.

**How it showed.** With 30 hosts dead on their Ethernet, or 4 behind a large change, healthy hosts stopped applying updates and renewing, and lost other tenants' packets.

**Cause.** The kernel keeps datagrams for a neighbour that it is asking for, up to 208 KiB each and for 3 s, and charges them to the socket that sent them. That is a whole default socket.
The agent's send then waited for room, under the core's lock. A controller's sender and the userspace tunnel waited in the same way.

**Fix.** Package `outlet`, for all three. An agent's send never waits: what the socket refuses goes to a bounded queue. A full socket that does not drain within a millisecond is left to itself,
and a new one on the same port takes over. A one-instruction program keeps all arrivals on the first. A socket that is only behind a busy link still holds its sender back.

**Test.** `TestDeadNeighboursHoldUpNoOtherDatagram`, on a link where no one answers.

**Cost.** A millisecond for each socketful of datagrams to the dead, and up to 16 MiB in an agent. The first takeover may lose a datagram that arrives within its few microseconds.

**Not taken.** Dropping what the socket refuses loses the live hosts' datagrams too. A larger socket needs a privilege that controllers lack, and would have to grow with the dead.
